#include "lab/run/viewer_log.h"

#include "lab/check/viewer_judge.h"

namespace mixcast::lab {
namespace {

ViewerStats stats_in(const Event& event) {
  const auto count = [&](const char* key) { return event.value(key, std::uint64_t{0}); };
  ViewerStats stats{.coded_received = count("coded_received"),
                    .coded_redundant = count("coded_redundant"),
                    .coded_repairs = count("coded_repairs"),
                    .bytes_sent = count("bytes_sent"),
                    .control_bytes = count("control_bytes"),
                    .dropped = count("dropped"),
                    .poisoned = count("poisoned"),
                    .banned = count("banned"),
                    .uplink = Rate::kbps(event.value("uplink_kbps", 0.0))};
  for (const auto us : event.value("schedule_us", std::vector<std::int64_t>{}))
    stats.schedule_times.emplace_back(us);
  for (const auto& text : event.value("convicts", std::vector<std::string>{}))
    stats.convicts.push_back(Address::parse(text).value());
  return stats;
}

}  // namespace

void ViewerLog::add_event(Duration at, const Event& event) {
  const std::string name = event.value("event", "");
  const auto number = [&](const char* key) { return event.value(key, std::int64_t{-1}); };

  const std::lock_guard lock(mutex_);
  if (name == "ladder") {
    ladder_.clear();
    for (const Event& rung : event["rungs"]) ladder_.push_back({rung["name"]});
  }
  const Rung rung = find_rung(ladder_, event.value("rung", "")).value_or(kWholeStream);
  if (name == "decoded") {
    const auto holdup = static_cast<wire::Holdup>(event.value("holdup", 0));
    observations_.emplace_back(
        at, Decoded{number("segment"), 1ms * event.value("flight_ms", 0), holdup, {}, rung});
  }
  if (name == "retry_later") observations_.emplace_back(at, Retry{1ms * number("after_ms")});
  if (name == "played") {
    observations_.emplace_back(at, Output{number("segment"), static_cast<std::size_t>(number("bytes")),
                                          event.value("fingerprint", Fingerprint{0}), rung});
  }
  if (name == "skipped") observations_.emplace_back(at, Skipped{number("from"), number("to")});
  if (name == "stats") samples_.emplace_back(at, stats_in(event));
}

void ViewerLog::add_change(Duration at, Change change) {
  const std::lock_guard lock(mutex_);
  observations_.emplace_back(at, change);
}

void ViewerLog::judge(Record& record, const ViewerFacts& viewer,
                      const std::function<int(const Address&)>& host_at) {
  ViewerJudge judge(record, viewer, started_);
  Tally& tally = record.tallies.front();
  Duration now = started_;  // Threads read the clock a moment before they get the lock.
  for (const auto& [at, observation] : observations_)
    judge.observe(tally, now = std::max(now, at), observation);
  for (const auto& [at, stats] : samples_) {
    judge.observe(tally, at, stats);
    for (const Address& convict : stats.convicts) judge.observe_ban(tally, at, host_at(convict));
  }
  judge.finish(tally, record.facts.duration);
}

}  // namespace mixcast::lab
