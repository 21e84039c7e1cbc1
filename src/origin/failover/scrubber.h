#pragma once

#include "origin/failover/io.h"

namespace mixcast::standby {

// Reads the archive back, slowly and for ever, so that what has rotted or vanished is noticed while a partner
// still has it. The Copier takes these reads like any other, and asks again for what they do not bring.
class Scrubber {
 public:
  // Together, a little faster than an ordinary stream is stored.
  static constexpr Duration kPeriod = 10s;
  static constexpr SegmentId kMostInRead = 512;

  [[nodiscard]] std::optional<Read> poll(Instant now, const Numbers& held) {
    if (held.empty() || (due_ != kLongAgo && now < due_)) return std::nullopt;
    // The Library verifies all of it after a start.
    if (std::exchange(due_, now + kPeriod) == kLongAgo) return std::nullopt;
    if (next_ > last(held)) next_ = 0;
    const auto run = *(held - from_to(-1, next_ - 1)).begin();
    const Read read{kNoLink, first(run), std::min(last(run), first(run) + kMostInRead - 1)};
    // Or it would follow the live stream, and never come round.
    next_ = read.last == last(held) ? 0 : read.last + 1;
    return read;
  }

 private:
  Instant due_ = kLongAgo;
  SegmentId next_ = 0;
};

}  // namespace mixcast::standby
