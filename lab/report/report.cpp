#include "lab/report/report.h"

#include "lab/check/durable.h"
#include "lab/check/exact.h"
#include "lab/check/mesh_rules.h"
#include "lab/check/room.h"
#include "lab/report/details.h"
#include "lab/report/experience.h"
#include "lab/report/sites.h"

namespace mixcast::lab {
namespace {

constexpr int kMaxNeighbors = 20;
constexpr Duration kNeverStarted = 60s;  // The last bin of a histogram of starts.
constexpr double kMaxRetryShare = 0.01;

Json what_ran(const RunFacts& facts) {
  return {
      {"scenario", facts.scenario},    {"mode", facts.mode == Mode::kProcesses ? "processes" : "simulation"},
      {"strategy", facts.strategy},    {"seed", facts.seed},
      {"viewers", facts.viewers},      {"duration_s", to_seconds(facts.duration)},
      {"delay_ms", facts.delay / 1ms}, {"in_step", facts.in_step}};
}

Json promises(const Tally& tally, const Counts& total) {
  Json counts;
  for (std::size_t i = 0; i < kPromiseNames.size(); ++i) {
    counts[std::string{kPromiseNames[i]}] = tally.violations.count(static_cast<Promise>(i));
  }
  const double calm_retries = ratio(total[Count::kJoinersRetriedInCalm], total[Count::kJoiners]);
  const bool held = tally.violations.none() && tally.traffic.neighbors_max <= kMaxNeighbors;
  return {{"violations", counts},
          {"promises_held", held},
          {"figures_count", held && calm_retries <= kMaxRetryShare},
          {"viewers_started", total[Count::kJoined]},
          {"never_played", tally.first_play.count_from(kNeverStarted)},
          {"retry_later_share", ratio(total[Count::kJoinersRetried], total[Count::kJoiners])},
          {"retry_later_share_calm", calm_retries}};
}

// What never came counts as 6 s, and so does a run in which nothing was due.
std::int64_t age_ms(const Histogram& ages, double share) {
  return (ages.count() > 0 ? ages.percentile(share) : kMaxAge) / 1ms;
}

Json ages(const Tally& tally) {
  const Histogram decode = tally.decode.all();
  Histogram with_backlog = decode;
  with_backlog.merge(tally.backlog_decode);
  return {{"decode_p99_ms", age_ms(decode, 0.99)},
          {"decode_p50_ms", age_ms(decode, 0.5)},
          {"decode_p999_ms", age_ms(decode, 0.999)},
          {"decode_all_p99_ms", age_ms(with_backlog, 0.99)},
          {"backlog_p99_ms", tally.backlog_wait.percentile(0.99) / 1ms},
          {"play_p50_ms", age_ms(tally.play, 0.5)},
          {"play_p99_ms", age_ms(tally.play, 0.99)},
          {"safe_delay_ms", std::max(static_cast<int>(tally.slowest_decode.badness), 0)}};
}

Json glitches(const Tally& tally, const Counts& total) {
  return {{"clean_share", ratio(total[Count::kCleanStretches], total[Count::kLongStretches])},
          {"frozen_share", ratio(total[Count::kLostUs], total[Count::kSpannedUs])},
          {"whole_share", ratio(total[Count::kWholeWindows], total[Count::kWindows])},
          {"patchy_share", ratio(total[Count::kPatchyWindows], total[Count::kWindows])},
          {"long_stretches", total[Count::kLongStretches]},
          {"overload_windows", total[Count::kWindows]},
          {"most_lost_ms", std::max(static_cast<int>(tally.most_lost.badness), 0)}};
}

Json playback(const Tally& tally, const Counts& total) {
  const bool any_long = tally.most_missed.badness >= 0;
  return {{"on_time", ratio(total[Count::kOnTime], total[Count::kDue])},
          {"worst_on_time", any_long ? 1 - tally.most_missed.badness : 1},
          {"due", total[Count::kDue]},
          {"missed", total[Count::kDue] - total[Count::kOnTime]},
          {"play_age_max_ms", std::chrono::ceil<std::chrono::milliseconds>(tally.play_age_max).count()},
          {"start_p50_ms", tally.start.percentile(0.5) / 1ms},
          {"start_p95_ms", tally.start.percentile(0.95) / 1ms},
          {"start_p99_ms", tally.start.percentile(0.99) / 1ms},
          {"first_play_p99_ms", tally.first_play.percentile(0.99) / 1ms},
          {"start_max_ms", tally.start.percentile(1) / 1ms}};
}

Json costs(const Tally& tally, const Counts& total) {
  Traffic::Second sent;
  for (const Traffic::Second& second : tally.traffic.seconds) {
    sent.viewer_bytes += second.viewer_bytes;
    sent.server_bytes += second.server_bytes;
  }
  const std::int64_t played = total[Count::kBytesPlayed] + total[Count::kBytesLeftToPlay];
  return {{"redundant_share", ratio(total[Count::kCodedRedundant], total[Count::kCodedReceived])},
          {"repair_share", ratio(total[Count::kCodedRepairs], total[Count::kCodedReceived])},
          {"control_share", ratio(total[Count::kControlBytes], total[Count::kBytesSent])},
          {"overhead", ratio(sent.viewer_bytes + sent.server_bytes - played, played)},
          {"origin_share",
           ratio(sent.server_bytes - tally.traffic.edge_bytes - tally.traffic.page_bytes, played)},
          {"server_share", ratio(sent.server_bytes + tally.traffic.relay_bytes, played)},
          {"stream_share", ratio(tally.traffic.stream_bytes, played)},
          {"page_share", ratio(tally.traffic.page_bytes, played)},
          {"neighbors_max", tally.traffic.neighbors_max},
          {"uplink_queue_p95_ms", to_ms(tally.traffic.uplink_queue.percentile(0.95))},
          {"tab_cpu_p50_percent", tally.traffic.tab_cpu.percentile(0.5) / 10ms},
          {"tab_cpu_p99_percent", tally.traffic.tab_cpu.percentile(0.99) / 10ms},
          {"schedule_p99_us", tally.schedule.percentile(0.99).count()},
          {"dropped", total[Count::kDropped]},
          {"poisoned", total[Count::kPoisoned]},
          {"banned", total[Count::kBanned]},
          {"honest_banned", total[Count::kHonestBanned]}};
}

// Estimate over truth.
Json uplinks(const Histogram& ratios) {
  return {
      {"uplink_ratio_p05", to_seconds(ratios.percentile(0.05))},
      {"uplink_ratio_p50", to_seconds(ratios.percentile(0.5))},
      {"uplink_ratio_p95", to_seconds(ratios.percentile(0.95))},
      {"uplink_right_share", ratio(ratios.count_from(800ms) - ratios.count_from(1101ms), ratios.count())}};
}

Json from_driver(const Record& record) {
  Json figures{{"victims_left_out", record.victims_left_out}, {"warnings", record.warnings}};
  if (record.usage) {
    figures["viewer_cpu_percent"] = record.usage->viewer_cpu_percent;
    figures["viewer_rss_mb"] = record.usage->viewer_rss_mb;
  }
  figures["driver"] = Json::object();
  for (const TakeoverCost& cost : record.takeovers) {
    figures["takeovers"].push_back({{"at_s", to_seconds(cost.at)},
                                    {"cause", cost.cause},
                                    {"viewers", cost.viewers},
                                    {"pause_p50_ms", cost.median_pause / 1ms},
                                    {"pause_max_ms", cost.worst_pause / 1ms},
                                    {"skipping", cost.skipping}});
  }
  for (const auto& [name, value] : record.driver_figures) figures["driver"][name] = value;
  return figures;
}

}  // namespace

Tally sum_up(const Record& record) {
  Tally sum(record.facts);
  for (const Tally& tally : record.tallies) sum.merge(tally);
  check_published_is_input(record, sum.violations);
  check_durable(record, sum.violations);
  return sum;
}

Json make_report(const Record& record, const Tally& tally) {
  const Counts total = tally.total();
  Json report = what_ran(record.facts);
  report.update(promises(tally, total));
  report.update(ages(tally));
  report.update(playback(tally, total));
  report.update(glitches(tally, total));
  report.update(experience_figures(record.facts, tally.experience));
  report["waited_with_room_s"] = seconds_waited_with_room(record, tally);
  report["rule_breaches_s"] = {{"rootless_lane", rootless_lane_seconds(record, tally)},
                               {"partial_stream", total[Count::kPartial]},
                               {"overbooked_uplink", total[Count::kOverbooked]},
                               {"underrated_uplink", total[Count::kUnderrated]}};
  report.update(costs(tally, total));
  if (!record.sites.empty()) report["sites"] = site_figures(record);
  report.update(uplinks(tally.uplink_estimate));
  report.update(from_driver(record));
  report.update(details(record.facts, tally));
  return report;
}

}  // namespace mixcast::lab
