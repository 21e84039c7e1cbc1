#include "lab/report/experience.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "lab/report/details.h"

namespace mixcast::lab {
namespace {

constexpr Duration kCrowd = 10s;

double share_of(Duration part, Duration whole) { return ratio(part.count(), whole.count()); }

std::string cause_of(const BadPiece& piece) {
  return fmt::format("{}_{}", kEpisodeNames[static_cast<std::size_t>(piece.episode)],
                     kFlawNames[static_cast<std::size_t>(piece.flaw)]);
}

Json bad_minutes(const RunFacts& facts, const Experience& experience) {
  Duration time{};
  Duration bad_time{};
  double worst = 0;
  Json by_class;
  for (std::size_t i = 0; i < facts.classes.size(); ++i) {
    const Experience::OfClass& each = experience.classes[i];
    time += each.time;
    bad_time += each.bad_time;
    worst = std::max(worst, share_of(each.bad_time, each.time));
    by_class[facts.classes[i]] = share_of(each.bad_time, each.time);
  }
  std::map<std::string, Duration> causes;
  for (const BadPiece& piece : experience.bad_pieces) causes[cause_of(piece)] += piece.length;
  Json by_cause = Json::object();
  for (const auto& [cause, length] : causes) by_cause[cause] = share_of(length, time);
  return {{"bad_minutes_share", share_of(bad_time, time)},
          {"viewer_minutes", share_of(time, 1min)},
          {"worst_class_bad_minutes_share", worst},
          {"bad_minutes_by_class", by_class},
          {"bad_minutes_by_cause", by_cause}};
}

Json crowd_starts(const RunFacts& facts, std::vector<std::pair<Duration, Duration>> starts) {
  std::erase_if(starts, [&](const auto& start) { return start.first < facts.ramp; });
  std::ranges::sort(starts);
  std::span<const std::pair<Duration, Duration>> crowd;
  for (auto first = starts.begin(); first != starts.end(); ++first) {
    const auto end = std::lower_bound(first, starts.end(), std::pair{first->first + kCrowd, Duration{}});
    if (end - first > std::ssize(crowd)) crowd = {first, end};
  }
  Histogram waits{1ms, 60s};
  for (const auto& [came, waited] : crowd) waits.add(waited);
  return {{"crowd_start_p50_ms", waits.percentile(0.5) / 1ms},
          {"crowd_start_p99_ms", waits.percentile(0.99) / 1ms}};
}

using RungTimes = std::array<Duration, kMaxRungs + 1>;

Json rung_shares(const RunFacts& facts, const RungTimes& times) {
  const Duration all = std::reduce(times.begin(), times.end());
  Json shares;
  for (std::size_t i = 0; i < facts.rungs.size(); ++i)
    shares[facts.rungs[i].info.name] = share_of(times[kTopRung + i], all);
  return shares;
}

Json bitrates(const RunFacts& facts, const Experience& experience) {
  RungTimes times{};
  Json by_class;
  for (std::size_t i = 0; i < facts.classes.size(); ++i) {
    std::ranges::transform(times, experience.classes[i].in_rung, times.begin(), std::plus{});
    by_class[facts.classes[i]] = rung_shares(facts, experience.classes[i].in_rung);
  }
  double mean = 0;
  double logarithm = 0;
  for (std::size_t i = 0; i < facts.rungs.size(); ++i) {
    const double share = share_of(times[kTopRung + i], std::reduce(times.begin(), times.end()));
    mean += share * facts.rungs[i].bitrate.to_kbps();
    logarithm += share * std::log(facts.rungs[i].bitrate.to_kbps());
  }
  return {{"mean_kbps", std::lround(mean)},
          {"geomean_kbps", std::lround(std::exp(logarithm))},
          {"rung_shares", rung_shares(facts, times)},
          {"rung_shares_by_class", by_class}};
}

// Of the pairs in which one has 1.5 times the other's uplink, those in which it has the lower rung.
double inversion_share(std::vector<std::pair<Rate, Rung>> earnings) {
  std::ranges::sort(earnings);
  std::array<std::int64_t, kMaxRungs + 1> weaker{};
  std::int64_t pairs = 0;
  std::int64_t inverted = 0;
  auto next = earnings.begin();
  for (const auto& [uplink, rung] : earnings) {
    for (; next->first * 1.5 < uplink; ++next) ++weaker[next->second];
    pairs += next - earnings.begin();
    inverted += std::reduce(weaker.begin(), weaker.begin() + rung);
  }
  return ratio(inverted, pairs);
}

Json switching(const Experience& sums) {
  return {{"switches_per_min", share_of(sums.settled_switches * 1min, sums.settled_time)},
          {"switches", sums.switches},
          {"reversal_share", ratio(sums.reversals, sums.steps_up)},
          {"switch_glitch_share", ratio(sums.glitchy_switches, sums.switches)},
          {"step_down_p99_ms", sums.step_down.percentile(0.99) / 1ms},
          {"step_up_p50_ms", sums.step_up.percentile(0.5) / 1ms},
          {"inversion_share", inversion_share(sums.earnings)}};
}

}  // namespace

std::string bad_minutes_table(const RunFacts& facts, std::vector<BadPiece> pieces) {
  std::ranges::sort(pieces);
  std::string table = "at_s\thost\tclass\tcause\tlength_s\n";
  for (const BadPiece& piece : pieces) {
    table += fmt::format("{:.2f}\t{}\t{}\t{}\t{:.1f}\n", to_seconds(piece.at), piece.viewer,
                         facts.classes[piece.audience_class], cause_of(piece), to_seconds(piece.length));
  }
  return table;
}

Json experience_figures(const RunFacts& facts, const Experience& experience) {
  Json figures = bad_minutes(facts, experience);
  figures.update(crowd_starts(facts, experience.starts));
  figures["unhindered_retry_share"] = ratio(experience.unhindered_retries, std::ssize(experience.starts));
  if (facts.rungs.empty()) return figures;
  figures.update(bitrates(facts, experience));
  figures.update(switching(experience));
  return figures;
}

}  // namespace mixcast::lab
