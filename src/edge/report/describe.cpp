#include "edge/report/describe.h"

#include <cmath>
#include <numeric>

namespace mixcast::report {
namespace {

using nlohmann::json;

double quotient(std::int64_t part, std::int64_t whole) {
  return static_cast<double>(part) / static_cast<double>(whole);
}
// Rounded down, so that only all is 1.
json rounded(double share) { return std::floor(1e5 * share) / 1e5; }
json share(std::int64_t part, std::int64_t whole) {
  return whole > 0 ? rounded(quotient(part, whole)) : json();
}
json mean(std::int64_t sum, std::int64_t count, double scale = 1) {
  return count > 0 ? json(std::llround(scale * quotient(sum, count))) : json();
}

// The ages in a bucket are taken to be spread evenly.
json percentile_ms(const AgeHistogram& ages, double share) {
  double rank = share * std::accumulate(ages.counts.begin(), ages.counts.end(), 0.0);
  if (rank == 0) return {};
  double lower = 0;
  for (std::size_t i = 0; i < AgeHistogram::kBounds.size(); ++i) {
    const auto count = static_cast<double>(ages.counts[i]);
    const double upper = to_ms(AgeHistogram::kBounds[i]);
    if (rank <= count) return std::llround(lower + (upper - lower) * rank / count);
    rank -= count;
    lower = upper;
  }
  return std::llround(lower);
}

}  // namespace

std::int64_t received_kb(const Usage& usage, std::int64_t unmeasured_kb) {
  return std::max(usage.server_kb + usage.peer_kb, usage.played_kb) + unmeasured_kb;
}

json describe(const Headcount& heads) {
  json devices;
  for (std::size_t i = 0; i < kDeviceNames.size(); ++i)
    devices[std::string{kDeviceNames[i]}] = heads.devices[i];
  return {{"viewers", heads.viewers()},
          {"playing", heads.playing},
          {"stalled", heads.stalled},
          {"joining", heads.joining},
          {"away", heads.away},
          {"unmeasured", heads.unmeasured},
          {"by_http", heads.outside_mesh()},
          {"rtp_share", share(heads.rtp_links, heads.tab_links)},
          {"on_time", heads.playing + heads.stalled > 0 ? rounded(heads.on_time_share()) : json()},
          {"devices", devices}};
}

json describe(const Usage& usage, std::int64_t unmeasured_kb) {
  return {{"played_s", mean(usage.played_ms, 1000)},
          {"stalled_s", mean(usage.stalled_ms, 1000)},
          {"stalls", usage.stalls},
          {"on_time", share(usage.played_ms, usage.played_ms + usage.stalled_ms)},
          {"minutes", usage.minutes},
          {"bad_minutes", usage.bad_minutes},
          // Over a short time, a minute that began before it may turn bad in it.
          {"bad_minutes_share", share(usage.bad_minutes, std::max(usage.minutes, usage.bad_minutes))},
          {"starts", usage.starts},
          {"start_mean_ms", mean(usage.start_ms, usage.starts)},
          {"delay_mean_ms", usage.delay_ms_s > 0 ? mean(usage.delay_ms_s, usage.played_ms, 1000) : json()},
          {"bitrate_kbps", mean(usage.played_kb, usage.played_ms, 8000)},
          {"played_bytes", 1000 * usage.played_kb},
          {"peer_bytes", 1000 * usage.peer_kb},
          {"peers_share", share(usage.peer_kb, received_kb(usage, unmeasured_kb))}};
}

json describe(const Totals& totals) {
  const Usage all = totals.usage();
  json shown = describe(all, totals.unmeasured_kb);
  shown.update({{"start_p50_ms", percentile_ms(totals.starts, 0.5)},
                {"start_p95_ms", percentile_ms(totals.starts, 0.95)},
                {"delay_p50_ms", percentile_ms(totals.delays, 0.5)},
                {"servers_sent_bytes", 1000 * totals.sent_kb},
                {"cdn_bytes", 1000 * (all.played_kb + totals.unmeasured_kb)}});
  return shown;
}

}  // namespace mixcast::report
