#include "lab/check/room.h"

#include "lab/check/excuses.h"

namespace mixcast::lab {
namespace {

// Of the stream, for each viewer. Standing orders may book 0.78 of an uplink, and coding adds an eighth.
constexpr double kAmple = 1.5;

double stream_bytes_per_second(std::span<const Publication> all) {
  double bytes = 0;
  for (const Publication& segment : all) bytes += static_cast<double>(segment.size);
  return bytes / to_seconds(all.back().born - all.front().born);
}

}  // namespace

std::int64_t seconds_waited_with_room(const Record& record, const Tally& tally) {
  if (record.publications.all().size() < 2) return 0;
  const double ample = kAmple * stream_bytes_per_second(record.publications.all());
  const std::vector<Span> outages = service_outages(record.facts);
  std::int64_t waited = 0;
  Duration at{};
  Duration short_at{};
  for (const Counts& second : tally.seconds) {
    const bool out = std::ranges::any_of(outages, [&](const Span& outage) { return outage.contains(at); });
    if (out || second[Count::kUplinkBytes] < ample * to_seconds(Duration{second[Count::kPresentUs]}))
      short_at = at;
    if (at - short_at > kLongWait) waited += second[Count::kLongWaiters];
    at += 1s;
  }
  return waited;
}

}  // namespace mixcast::lab
