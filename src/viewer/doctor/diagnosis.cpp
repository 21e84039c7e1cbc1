#include "viewer/doctor/diagnosis.h"

#include <set>

namespace mixcast {
namespace {

using Trackers = std::vector<TrackerFindings>;

Remark about_tracker(const TrackerFindings& tracker) {
  if (!tracker.address)
    return {Remark::kNote, tracker.address.error(),
            "Check the link's spelling, and that this machine is online."};
  if (tracker.other_version)
    return {Remark::kNote,
            fmt::format("At {}, {}.", tracker.name, tracking::explain_version(*tracker.other_version))};
  if (!tracker.reply) return {Remark::kNote, fmt::format("Tracker {} does not answer.", tracker.name)};
  return {tracker.answered < tracker.asked ? Remark::kNote : Remark::kGood,
          fmt::format("Tracker {} answers in {} ms ({} of {} times).", tracker.name, tracker.round_trip / 1ms,
                      tracker.answered, tracker.asked)};
}

std::optional<Remark> about_nat(const Trackers& trackers) {
  std::set<Address> seen_as;
  for (const TrackerFindings& tracker : trackers) {
    if (tracker.reply && tracker.reply->seen_as) seen_as.insert(*tracker.reply->seen_as);
  }
  if (seen_as.empty()) return std::nullopt;
  if (seen_as.size() == 1)
    return Remark{Remark::kGood, fmt::format("Others see you as {}.", seen_as.begin()->to_string())};
  return Remark{Remark::kNote,
                "Each tracker sees you at another address (a symmetric NAT), so few viewers can reach you.",
                "If the video stutters, forward a UDP port to this machine and give it to --listen."};
}

Remark why_no_event(const Trackers& trackers) {
  const auto any = [&](auto test) {
    return std::ranges::any_of(trackers,
                               [&](const TrackerFindings& each) { return each.reply && test(*each.reply); });
  };
  if (std::ranges::any_of(trackers, &TrackerFindings::other_event))
    return {Remark::kProblem, "The link is mistyped: its long number is not the event's.", "Copy it again."};
  if (any([](const auto& reply) { return reply.beacon.has_value(); }))
    return {Remark::kProblem, "The event has ended."};
  if (any([](const auto& reply) { return reply.refusal == tracking::Refusal::kBusy; })) {
    return {Remark::kProblem, "Too many are joining right now.",
            "Leave `mixcast watch` running: it keeps trying."};
  }
  if (any([](const auto&) { return true; })) {
    return {Remark::kProblem, "The broadcast has not started.",
            "Leave `mixcast watch` running: it starts by itself."};
  }
  if (std::ranges::any_of(trackers, [](const auto& each) { return each.other_version.has_value(); }))
    return {Remark::kProblem, "The event runs another version of mixcast."};
  return {
      Remark::kProblem, "No tracker answers.",
      "Either the broadcast is not running, or this is an old link, or UDP is blocked: by your network (try\n"
      "a phone's hotspot) or by the organizer's firewall. If others can watch, it is your network."};
}

Remark why_no_video(const Trial& trial) {
  if (const auto flaw = trial.stats.ticket_flaw) {
    return {Remark::kProblem, fmt::format("You are not let in: {}.", reason_for(*flaw)),
            "Use the whole link that came with your ticket, or ask the organizer."};
  }
  if (trial.most_neighbors == 0) {
    return {Remark::kProblem,
            "The tracker answers, but no neighbor could be reached." +
                (trial.retry_reason.empty() ? "" : " (" + trial.retry_reason + ")"),
            "The broadcast may be stopped or interrupted: `mixcast watch` waits for it. If it is on air,\n"
            "a firewall or NAT may block UDP between viewers, or the organizer's --public address is wrong."};
  }
  if (trial.stats.coded_received == 0) {
    return {Remark::kProblem, "Neighbors answer, but no video comes.",
            "Most likely the organizer's encoder is not sending. Or your network drops large or fragmented "
            "packets."};
  }
  return {Remark::kProblem, "Video comes, but none could be played.",
          "Your line may be slower than the stream, the audience short of upload, or keyframes far apart."};
}

Remark about_trial(const Trial& trial) {
  if (!trial.first_played) return why_no_video(trial);
  const std::string played = fmt::format("Video plays after {:.1f} s, from {} neighbor(s).",
                                         to_seconds(*trial.first_played), trial.most_neighbors);
  if (trial.stats.skipped == 0) return {Remark::kGood, played};
  return {Remark::kNote, played + " Some of it came too late.",
          fmt::format("The stream needs {:.0f} kbit/s. Pause other downloads, or use a cable.",
                      trial.stats.stream_rate.to_kbps())};
}

}  // namespace

std::string Remark::to_string() const {
  constexpr std::string_view kLabels[] = {"ok", "note", "PROBLEM"};
  std::string lines = fmt::format("{:9}{}", kLabels[kind], text);
  for (const char letter : remedy.empty() ? "" : "\n" + remedy) {
    lines += letter == '\n' ? fmt::format("\n{:9}", "") : std::string{letter};
  }
  return lines;
}

std::vector<Remark> diagnose(const Findings& findings) {
  if (!findings.socket)
    return {{Remark::kProblem, findings.socket.error(), "This machine does not let mixcast use UDP."}};
  std::vector<Remark> remarks;
  std::ranges::transform(findings.trackers, std::back_inserter(remarks), about_tracker);
  if (const auto nat = about_nat(findings.trackers)) remarks.push_back(*nat);
  remarks.push_back(findings.trial ? about_trial(*findings.trial) : why_no_event(findings.trackers));
  return remarks;
}

}  // namespace mixcast
