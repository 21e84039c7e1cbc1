#include "origin/control/verdict.h"

#include <fmt/core.h>

#include <algorithm>

namespace mixcast {
namespace {

using enum Advice::Severity;

// Joiners count toward the need a few seconds before they play and count toward the supply, and servers take
// a moment to find each other. The rest is certain at once.
int seconds_to_confirm(Advice::Topic topic) {
  using enum Advice::Topic;
  return topic == kNoVideo || topic == kLadder || topic == kCodec || topic == kAudio || topic == kDoor ||
                 topic == kNoFitServer || topic == kCertificate
             ? 1
             : 5;
}

}  // namespace

Verdict Judge::weigh(const std::vector<Advice>& advice, bool has_input, bool stands_by) {
  using enum Advice::Topic;
  const Advice* holdup = why_off_air(advice);
  const bool held_up = holdup != nullptr;
  if (!stands_by && !held_up && std::exchange(had_input_, has_input) != has_input)
    news_.push_back({.text = has_input ? "video is coming in" : "waiting for video from the encoder"});
  Verdict verdict{.advice = confirm(advice)};
  const auto worst = std::ranges::max_element(verdict.advice, {}, &Advice::severity);
  if (!has_input && !stands_by) {
    verdict.ailment = held_up ? holdup->text : "nothing is being published";
    if (held_up) verdict.badge = holdup->headline;
    if (held_up && holdup->topic != kHoldup) verdict.state = "failing";
  } else if (worst == verdict.advice.end() || worst->severity == kTip) {
    verdict.state = stands_by ? "standby" : "live";
    verdict.badge = stands_by ? "Standing by" : "On air";
  } else {
    verdict.state = worst->severity == kFault ? "failing" : "impaired";
    verdict.badge = worst->headline;
    if (worst->severity != kWarning) verdict.ailment = worst->text;
  }
  return verdict;
}

std::vector<Advice> Judge::confirm(const std::vector<Advice>& advice) {
  auto earlier = std::exchange(standing_, {});
  std::vector<Advice> confirmed;
  for (const Advice& each : advice) {
    Standing& standing = standing_[each.topic] = std::exchange(earlier[each.topic], {});
    if (++standing.seconds < seconds_to_confirm(each.topic)) continue;
    confirmed.push_back(each);
    if (standing.told && standing.told->severity >= each.severity &&
        (standing.told->headline == each.headline || each.topic == Advice::Topic::kAudience))
      continue;
    standing.told = each;
    news_.push_back({each.severity != kTip, each.text});
  }
  for (const auto& [topic, over] : earlier) {
    if (!over.told) continue;
    news_.push_back({.text = topic == Advice::Topic::kDoor
                                 ? "reached from outside"
                                 : fmt::format("resolved: {}", over.told->headline)});
  }
  return confirmed;
}

}  // namespace mixcast
