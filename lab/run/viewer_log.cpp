#include "lab/run/viewer_log.h"

#include <nlohmann/json.hpp>

#include "lab/check/viewer_judge.h"
#include "lab/run/addresses.h"
#include "lab/run/fingerprint.h"

namespace mixcast::lab {
namespace {

ViewerStats stats_in(const nlohmann::json& event) {
  const auto count = [&](const char* key) { return event.value(key, std::uint64_t{0}); };
  ViewerStats stats{.coded_received = count("coded_received"),
                    .coded_redundant = count("coded_redundant"),
                    .coded_repairs = count("coded_repairs"),
                    .bytes_sent = count("bytes_sent"),
                    .control_bytes = count("control_bytes"),
                    .dropped = count("dropped"),
                    .poisoned = count("poisoned"),
                    .banned = count("banned")};
  for (const auto us : event.value("schedule_us", std::vector<std::int64_t>{}))
    stats.schedule_times.emplace_back(us);
  for (const auto& text : event.value("convicts", std::vector<std::string>{}))
    stats.convicts.push_back(Address::parse(text).value());
  return stats;
}

}  // namespace

void ViewerLog::add_event(Duration at, std::string_view line) {
  const auto event = nlohmann::json::parse(line, nullptr, false);
  if (!event.is_object()) return;
  const std::string name = event.value("event", "");
  const auto number = [&](const char* key) { return event.value(key, std::int64_t{-1}); };

  const std::lock_guard lock(mutex_);
  if (name == "decoded") {
    const auto holdup = static_cast<wire::Holdup>(event.value("holdup", 0));
    observations_.emplace_back(at, Decoded{number("segment"), 1ms * event.value("flight_ms", 0), holdup});
  }
  if (name == "retry_later") observations_.emplace_back(at, Retry{1ms * number("after_ms")});
  if (name == "played")
    announced_.emplace_back(Output{number("segment"), static_cast<std::size_t>(number("bytes"))});
  if (name == "skipped") announced_.emplace_back(Skipped{number("from"), number("to")});
  if (name == "stats") samples_.emplace_back(at, stats_in(event));
  match_output(at);
}

void ViewerLog::add_output(Duration at, std::string_view bytes) {
  const std::lock_guard lock(mutex_);
  output_ += bytes;
  match_output(at);
}

void ViewerLog::add_change(Duration at, Change change) {
  const std::lock_guard lock(mutex_);
  observations_.emplace_back(at, change);
}

void ViewerLog::match_output(Duration at) {
  for (; !announced_.empty(); announced_.pop_front()) {
    if (auto* played = std::get_if<Output>(&announced_.front())) {
      if (output_.size() < played->size) return;
      played->fingerprint = fingerprint_of(as_bytes(output_).first(played->size));
      output_.erase(0, played->size);
    }
    observations_.emplace_back(at, announced_.front());
  }
}

void ViewerLog::judge(Record& record, const ViewerFacts& viewer) {
  ViewerJudge judge(record, viewer, started_);
  Tally& tally = record.tallies.front();
  Duration now = started_;  // Threads read the clock a moment before they get the lock.
  for (const auto& [at, observation] : observations_)
    judge.observe(tally, now = std::max(now, at), observation);
  for (const auto& [at, stats] : samples_) {
    judge.observe(tally, at, stats);
    for (const Address& convict : stats.convicts)
      judge.observe_ban(tally, at, static_cast<int>(host_of_public(convict.v4_ip())));
  }
  judge.finish(tally, record.facts.duration);
}

}  // namespace mixcast::lab
