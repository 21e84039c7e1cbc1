#include "protocol/mesh/playback/jitter_buffer.h"

#include <algorithm>
#include <utility>

#include "protocol/mesh/tuning.h"

namespace mixcast {
namespace {

constexpr Duration kMemory = 60s;
// Of the peak, and with a margin. A sheltered viewer needs it only of the peak's excess over the usual age,
// until a segment is overdue.
constexpr double kHeadroom = 0.3;
constexpr Duration kMargin = 50ms;
// More headroom at first, when its lanes are still changing hands. It fades away over that time.
constexpr double kEarlyHeadroom = 0.5;
constexpr Duration kEarly = 5s;
// A crowd takes the spare upload with which lanes catch up after a fault, so shelter is worth less then
// (journal/pulses.md).
constexpr Duration kCallSpacing = 2500ms;
constexpr Duration kCallSlack = 200ms;  // `noted_` lags behind the present.
constexpr Duration kCrowdMemory = 2s;
constexpr Duration kCrowdMargin = 120ms;

}  // namespace

void JitterBuffer::note_joiners(Instant now, bool has_called) {
  if (has_called)
    called_ = std::min(std::max(called_, now) + kCallSpacing, now + kCallSpacing + kCrowdMemory);
}

// The bucket holds more than one call only if they come closer together than kCallSpacing.
Duration JitterBuffer::expected_peak() const {
  const bool in_crowd = sheltered_ && peak_ > 0ms && called_ - noted_ > kCallSpacing + kCallSlack;
  return in_crowd ? peak_ + kCrowdMargin : peak_;
}

void JitterBuffer::note_decoded(Instant now, Duration age) {
  // Time in which nothing came is no evidence that all is well.
  const Duration passed = std::min<Duration>(now - std::exchange(noted_, now), 1s);
  observed_ += passed;
  peak_ = std::max(age, peak_ - (peak_ - age) * passed.count() / kMemory.count());
}

// The upper quartile, but at most twice the median, which no minority of liars moves far.
void JitterBuffer::note_neighbors(std::vector<Duration> peaks) {
  std::erase(peaks, 0ms);  // Joiners and the origin have none.
  if (peaks.empty()) return;
  std::ranges::sort(peaks);
  const std::size_t last = peaks.size() - 1;
  neighbors_peak_ = std::min(peaks[last * 3 / 4], 2 * peaks[last / 2]);
}

Duration JitterBuffer::target(Duration usual, Duration overdue) const {
  const double early = std::max(1 - to_ms(observed_) / to_ms(kEarly), 0.0);
  const Duration peak = std::max({expected_peak(), neighbors_peak_, overdue});
  const bool open_ended = !sheltered_ || overdue >= peak;
  const Duration headroom = open_ended ? from_ms(to_ms(peak) * kHeadroom) + kMargin
                                       : std::max(from_ms(to_ms(peak - usual) * kHeadroom), tuning::kTick);
  return peak + headroom + from_ms(to_ms(peak) * kEarlyHeadroom * early);
}

}  // namespace mixcast
