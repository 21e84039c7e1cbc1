#include "mesh/playback/jitter_buffer.h"

#include <algorithm>
#include <utility>

namespace mixcast {
namespace {

constexpr Duration kMemory = 60s;
constexpr double kHeadroom = 1.3;
// About one more round of repair.
constexpr Duration kMargin = 70ms;

}  // namespace

void JitterBuffer::note_decoded(Instant now, Duration age) {
  // Time in which nothing came is no evidence that all is well.
  const Duration passed = std::min<Duration>(now - std::exchange(noted_, now), 1s);
  peak_ = std::max(age, peak_ - (peak_ - age) * passed.count() / kMemory.count());
}

Duration JitterBuffer::target() const { return from_ms(to_ms(peak_) * kHeadroom) + kMargin; }

}  // namespace mixcast
