#include "origin/control/notifier.h"

namespace mixcast {
namespace {

const char* kind_of(Advice::Topic topic) {
  using enum Advice::Topic;
  switch (topic) {
    case kHoldup:
    case kLag:
      return "holdup";
    case kNoVideo:
      return "no_video";
    case kLadder:
      return "ladder";
    case kRungs:
      return "rungs";
    case kBitrate:
      return "bitrate";
    case kKeyframes:
      return "keyframes";
    case kBuffer:
      return "buffer";
    case kRival:
      return "second_origin";
    case kCodec:
      return "codec";
    case kAudio:
      return "audio";
    case kAudience:
      return "audience";
    case kDoor:
      return "unreachable";
    case kTrackers:
      return "trackers";
    case kRelays:
      return "relays";
    case kCapacity:
      return "capacity";
    case kEdges:
      return "edges";
    case kDisk:
      return "disk";
    case kStandby:
      return "failover";
    case kNoFitServer:
      return "no_primary";
    case kCertificate:
      return "certificate";
  }
  return "";
}

api::Notification about(const char* type, api::EventNumber event, const std::string& kind,
                        const Advice& trouble) {
  return {type,
          {{"event", event},
           {"kind", kind},
           {"severity", trouble.severity == Advice::Severity::kFault ? "fault" : "warning"},
           {"headline", trouble.headline},
           {"message", trouble.text}}};
}

}  // namespace

std::vector<api::Notification> Notifier::weigh(const Second& now) {
  using enum Advice::Severity;
  const bool was_on_air = std::exchange(on_air_, now.has_input && !now.stands_by);
  owes_video_ = on_air_ || (owes_video_ && !now.stands_by);
  std::map<std::string, Advice> troubles;
  const Advice* cause = why_off_air(now.advice);
  if (owes_video_ && !on_air_)
    troubles["off_air"] = {
        .severity = kFault,
        .headline = "Off the air",
        .text = cause != nullptr ? cause->text : "Nothing is being published. Check the encoder."};
  for (const Advice& each : now.advice) {
    const char* kind = kind_of(each.topic);
    if (each.severity > (troubles.contains(kind) ? troubles[kind].severity : kTip)) troubles[kind] = each;
  }

  std::vector<api::Notification> news;
  for (const auto& [kind, told] : troubles_) {
    if (!troubles.contains(kind)) news.push_back(about("trouble.ended", now.event, kind, told));
  }
  if (on_air_ && !was_on_air) news.push_back({"event.on_air", {{"event", now.event}}});
  for (auto& [kind, trouble] : troubles) {
    const auto told = troubles_.find(kind);
    if (told == troubles_.end() || (trouble.severity == kFault && told->second.severity != kFault)) {
      news.push_back(about("trouble.began", now.event, kind, trouble));
    } else {
      trouble = told->second;
    }
  }
  troubles_ = std::move(troubles);
  return news;
}

}  // namespace mixcast
