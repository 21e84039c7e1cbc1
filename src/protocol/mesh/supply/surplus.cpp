#include "protocol/mesh/supply/surplus.h"

#include <utility>

#include "base/trace.h"

namespace mixcast {
namespace {

// A smaller audience needs every place, the origin's most of all.
constexpr int kLeastAudience = 50;
// The audience's upload is this many streams before any of it is surplus.
constexpr double kNeeded = 1.42;
// Bursts of this length call for all the headroom. At half of it there are no more spares.
constexpr Duration kLongBurst = 500ms;
constexpr Duration kBurstMemory = 60s;
// Rising headroom evicts, so it rises slowly. It falls at once.
constexpr double kStepsPerSecond = 2;
constexpr double kMostSaved = 16;  // Spares.
// An audience that typically decodes later than this is held up by something else than loss.
constexpr Duration kSteadyAge = 300ms;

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
  const Duration elapsed = std::min<Duration>(now - std::min(std::exchange(updated_, now), now), 1s);
  peak_burst_ = std::max(peak_burst_ - peak_burst_ * elapsed.count() / kBurstMemory.count(), burst.total());

  const double supply = audience && is_on(Rule::kHeadroom) ? supply_of(*audience, lanes) : 0;
  const double affordable = std::max((supply / kNeeded - 1) / Headroom::kStep, 0.0);
  const double useful = Headroom::kMostSteps * to_ms(peak_burst_) / to_ms(kLongBurst);
  const double wanted = std::min(affordable, std::clamp<double>(useful, 1, Headroom::kMostSteps));
  // With a dead band, or the last place of every uplink would come and go.
  const int before = headroom().steps;
  if (wanted < before - 1 || wanted == 0) steps_ = wanted;
  if (wanted >= before + 1) steps_ = std::min(steps_ + to_seconds(elapsed) * kStepsPerSecond, wanted);
  hedging_ = headroom().steps > 0 && peak_burst_ < kLongBurst / 2 &&
             audience->decode_age_p50 < (hedging_ ? kSteadyAge * 5 / 4 : kSteadyAge);
  if (headroom().steps != before)
    MIXCAST_TRACE("headroom.changed", {"factor", headroom().factor()}, {"supply", supply},
                  {"burst_ms", peak_burst_});
}

bool Surplus::take_spare(const Burst& burst, int blocks) {
  spares_ = std::min(spares_ + blocks * spare_share, kMostSaved);
  spending_ = hedging_ && spares_ >= 1 && (spending_ || burst.total() >= peak_burst_ / 2);
  if (spending_) --spares_;
  return spending_;
}

}  // namespace mixcast
