#pragma once

#include "base/rate_meter.h"
#include "base/segment.h"

namespace mixcast {

// The rate of the stream that a standby copies. By birth, or catching up would pass for a fast stream.
class CopyMeter {
 public:
  // All bytes so far, and the birth of the newest.
  void note(Instant now, std::uint64_t bytes, EventTime born) {
    if (std::exchange(bytes_, bytes) == bytes) return;
    if (!live(now)) rate_ = {};
    rate_.note(Instant{born.time_since_epoch()}, bytes);
    last_copy_ = now;
  }

  // Zero while no copies come.
  [[nodiscard]] Rate rate(Instant now) const { return live(now) ? rate_.rate() : Rate{}; }

 private:
  [[nodiscard]] bool live(Instant now) const { return now - last_copy_ < 5s; }

  RateMeter rate_;
  std::uint64_t bytes_ = 0;
  Instant last_copy_ = kLongAgo;
};

}  // namespace mixcast
