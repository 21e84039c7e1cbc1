#include "mesh/playback/jitter_buffer.h"

#include <algorithm>
#include <utility>

namespace mixcast {

void JitterBuffer::note_decoded(Instant now, Duration age) {
  if (first_ == kNever) first_ = noted_ = now;
  peak_ -= from_ms(to_ms(peak_) * std::min(to_seconds(now - std::exchange(noted_, now)) / 100, 1.0));
  peak_ = std::max(peak_, age);
}

Duration JitterBuffer::target() const { return peak_ * 6 / 5 + 50ms; }

}  // namespace mixcast
