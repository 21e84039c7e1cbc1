#include "protocol/mesh/playback/jitter_buffer.h"

#include <algorithm>
#include <utility>

namespace mixcast {
namespace {

constexpr Duration kMemory = 60s;
constexpr double kHeadroom = 1.3;
constexpr Duration kMargin = 50ms;
// More headroom at first, when its lanes are still changing hands. It fades away over that time.
constexpr double kEarlyHeadroom = 0.5;
constexpr Duration kEarly = 5s;

}  // namespace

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

Duration JitterBuffer::target(Duration overdue) const {
  const double early = std::max(1 - to_ms(observed_) / to_ms(kEarly), 0.0);
  const Duration peak = std::max({peak_, neighbors_peak_, overdue});
  return from_ms(to_ms(peak) * (kHeadroom + kEarlyHeadroom * early)) + kMargin;
}

}  // namespace mixcast
