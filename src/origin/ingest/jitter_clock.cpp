#include "origin/ingest/jitter_clock.h"

#include <algorithm>
#include <utility>

namespace mixcast::ingest {

Instant JitterClock::due(Instant now, std::uint32_t timestamp_us) {
  constexpr int kMostDrift = 1000;  // The encoder's clock may be slow by one part in so many.
  const auto before = std::exchange(timestamp_us_, timestamp_us);
  const Duration step{static_cast<std::int32_t>(timestamp_us - before.value_or(timestamp_us))};
  uncounted_ += step;
  on_time_ = before ? std::min(now, on_time_ + step + uncounted_ / kMostDrift) : now;
  uncounted_ %= kMostDrift;
  delay_ = std::clamp(2 * (now - on_time_), delay_, latency_);
  is_late_ = now - on_time_ > delay_ + 1s;
  is_prompt_ = now - on_time_ < 200ms;
  return on_time_ + delay_;
}

}  // namespace mixcast::ingest
