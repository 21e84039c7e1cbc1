#include "lab/report/details.h"

namespace mixcast::lab {
namespace {

Json first_violations(const Violations& violations) {
  Json list = Json::array();
  for (std::size_t i = 0; i < kPromiseNames.size(); ++i) {
    for (const Violation& violation : violations.earliest(static_cast<Promise>(i))) {
      const bool origin = violation.viewer == Violation::kOrigin;
      list.push_back({{"promise", kPromiseNames[i]},
                      {"who", origin ? "origin" : "viewer " + std::to_string(violation.viewer)},
                      {"at_s", to_seconds(violation.at)},
                      {"cause", violation.cause}});
    }
  }
  return list;
}

Json stretch(const WorstStretch& worst) {
  if (worst.badness < 0) return nullptr;
  return {{"viewer", worst.viewer}, {"from_s", to_seconds(worst.from)}, {"to_s", to_seconds(worst.to)}};
}

// `slowest_share` is how much of the slowest 1% each group makes up, and `share` how much of all.
Json decode_groups(const RunFacts& facts, const DecodeAges& ages, const Histogram& all) {
  const Duration p99 = all.percentile(0.99);
  const auto group = [&](const Histogram& part) -> Json {
    return {{"p50_ms", part.percentile(0.5) / 1ms},
            {"p90_ms", part.percentile(0.9) / 1ms},
            {"p99_ms", part.percentile(0.99) / 1ms},
            {"p999_ms", part.percentile(0.999) / 1ms},
            {"share", ratio(part.count(), all.count())},
            {"slowest_share", ratio(part.count_from(p99), all.count_from(p99))}};
  };
  Json groups{
      {"all", group(all)}, {"keyframe", group(ages.by_keyframe[1])}, {"other", group(ages.by_keyframe[0])}};
  for (std::size_t i = 0; i < kPhaseNames.size(); ++i)
    groups[std::string{kPhaseNames[i]}] = group(ages.by_phase[i]);
  for (int i = 0; i < facts.regions; ++i) groups["region:" + std::to_string(i)] = group(ages.by_region[i]);
  for (std::size_t i = 0; i < facts.classes.size(); ++i)
    groups["class:" + facts.classes[i]] = group(ages.by_class[i]);
  return groups;
}

Json slowest_parts(const DecodeAges::Parts& parts) {
  const auto mean_ms = [&](Duration sum) { return ratio(sum.count(), parts.count * 1000); };
  Json json{
      {"filling", mean_ms(parts.filling)}, {"disk", mean_ms(parts.disk)}, {"flight", mean_ms(parts.flight)}};
  for (std::size_t i = 0; i < kHoldupNames.size(); ++i)
    json[std::string{kHoldupNames[i]}] = mean_ms(parts.held_up[i]);
  return json;
}

Json decode_cdf(const Histogram& all) {
  Json points = Json::array();
  const auto add = [&](double share) { points.push_back({all.percentile(share) / 1ms, share}); };
  for (int percent = 0; percent < 99; ++percent) add(percent / 100.0);
  for (int share = 9900; share <= 10000; share += share < 9990 ? 10 : 1) add(share / 1e4);
  return points;
}

void add_decode_ages(Json& series, const Histogram& ages) {
  for (const auto& [name, share] :
       {std::pair{"decode_p50_ms", 0.5}, {"decode_p99_ms", 0.99}, {"decode_max_ms", 1}}) {
    series[name].push_back(ages.count() == 0 ? Json{} : Json(ages.percentile(share) / 1ms));
  }
}

// The network counts the bytes, and the viewers' own statistics say how they split.
void add_upload(Json& series, const Traffic::Second& sent, const Counts& counts) {
  const double viewers = static_cast<double>(sent.viewer_bytes) / 125;
  const double control = viewers * ratio(counts[Count::kControlBytes], counts[Count::kBytesSent]);
  const double redundant =
      (viewers - control) * ratio(counts[Count::kCodedRedundant], counts[Count::kCodedReceived]);
  series["useful_kbps"].push_back(std::lround(viewers - control - redundant));
  series["redundant_kbps"].push_back(std::lround(redundant));
  series["control_kbps"].push_back(std::lround(control));
  series["servers_kbps"].push_back(sent.server_bytes / 125);
  series["played_kbps"].push_back(counts[Count::kBytesPlayed] / 125);
  series["repair_share"].push_back(ratio(counts[Count::kCodedRepairs], counts[Count::kCodedReceived]));
}

Json series_of(const RunFacts& facts, const Tally& tally) {
  Json series = Json::object();
  Counts so_far;
  for (std::size_t i = 0; 1s * (i + 1) <= facts.duration; ++i) {
    const Counts& counts = tally.seconds[i];
    so_far.merge(counts);
    series["audience"].push_back(so_far[Count::kJoined] - so_far[Count::kGone]);
    series["hindered"].push_back(so_far[Count::kFaultsBegun] - so_far[Count::kFaultsEnded]);
    series["missed"].push_back(counts[Count::kDue] - counts[Count::kOnTime]);
    series["glitches"].push_back(counts[Count::kGlitches]);
    series["skips"].push_back(counts[Count::kSkips]);
    series["retries"].push_back(counts[Count::kRetries]);
    add_decode_ages(series, tally.decode.by_second[i]);
    add_upload(series, i < tally.traffic.seconds.size() ? tally.traffic.seconds[i] : Traffic::Second{},
               counts);
  }
  return series;
}

Json marks_of(const RunFacts& facts) {
  Json marks = Json::array();
  for (const Mark& mark : facts.marks) {
    marks.push_back(
        {{"label", mark.label}, {"from_s", to_seconds(mark.span.from)}, {"to_s", to_seconds(mark.span.to)}});
  }
  return marks;
}

}  // namespace

Json details(const RunFacts& facts, const Tally& tally) {
  const Histogram all = tally.decode.all();
  return {{"first_violations", first_violations(tally.violations)},
          {"worst_on_time_stretch", stretch(tally.most_missed)},
          {"safe_delay_stretch", stretch(tally.slowest_decode)},
          {"most_lost_stretch", stretch(tally.most_lost)},
          {"decode", decode_groups(facts, tally.decode, all)},
          {"slowest_parts_ms", slowest_parts(tally.decode.parts_from(all.percentile(0.99)))},
          {"decode_cdf", decode_cdf(all)},
          {"marks", marks_of(facts)},
          {"series", series_of(facts, tally)}};
}

}  // namespace mixcast::lab
