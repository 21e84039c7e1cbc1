#include "mesh/supply/surplus.h"

#include <utility>

#include "base/trace.h"

namespace mixcast {
namespace {

// A smaller audience needs every place, the origin's most of all.
#define kLeastAudience KNOB(LEAST, 50)
// The audience's upload is this many streams before any of it is surplus.
#define kNeeded KNOB(NEEDED, 1.42)
// Bursts of this length call for the whole reserve, and get no spares.
#define kLongBurst KMS(LONGB, 500)
constexpr Duration kBurstMemory = 60s;
// A rising reserve evicts, so it rises slowly. It falls at once.
#define kStepsPerSecond KNOB(RISE, 2)
// Of all packets. A second's worth may be saved up for a keyframe.
#define kSpareShare KNOB(SSHARE, 0.045)
constexpr double kMostSaved = 16;

// In streams for each viewer. The median keeps a few fast lines, or liars, from raising it, and the mean
// allows for those who give nothing.
double supply_of(const AudienceSummary& audience, Rate lanes) {
  // If viewers wait for a place, the upload that was reported is not to be had.
  if (audience.receiving < kLeastAudience || audience.shed * 50 > audience.viewers || lanes == Rate{})
    return 0;
  const double mean = audience.upload_capacity.to_kbps() / audience.receiving;
  return std::min(mean, audience.upload_median.to_kbps()) / lanes.to_kbps();
}

}  // namespace

void Surplus::update(Instant now, const Burst& burst, Rate lanes,
                     const std::optional<AudienceSummary>& audience) {
  const Duration elapsed = std::clamp<Duration>(now - std::min(std::exchange(updated_, now), now), 0ms, 1s);
  peak_burst_ = std::max(peak_burst_ - peak_burst_ * elapsed.count() / kBurstMemory.count(), burst.total());

  supply_ = audience ? supply_of(*audience, lanes) : 0;
  const double affordable = (supply_ / kNeeded - 1) / Headroom::kStep;
  const double useful = Headroom::kMostSteps * std::min(to_ms(peak_burst_) / to_ms(kLongBurst), 1.0);
  const double wanted = std::max(std::min(affordable, std::max(useful, 1.0)), 0.0);
  const int before = headroom().steps;
  // With a dead band, or the last place of every uplink would come and go.
  if (wanted < headroom().steps - 1 || wanted == 0) steps_ = wanted;
  if (wanted >= headroom().steps + 1)
    steps_ = std::min(steps_ + to_seconds(elapsed) * kStepsPerSecond, wanted);
  if (headroom().steps != before)
    MIXCAST_TRACE("headroom.changed", {"factor", headroom().factor()}, {"affordable", affordable},
                  {"burst_ms", peak_burst_});
}

bool Surplus::take_spare(const Burst& burst, int blocks) {
  spares_ = std::min(spares_ + blocks * kSpareShare, kMostSaved);
  if ((headroom().steps == 0 && supply_ < KNOB(SNEED, 9)) || peak_burst_ > kLongBurst / 2 ||
      burst.total() < peak_burst_ * KNOB(SPEAK, 0.5) || spares_ < 1)
    return false;
  --spares_;
  return true;
}

}  // namespace mixcast
