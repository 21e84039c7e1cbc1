#include "media/stream_clock.h"

#include <algorithm>
#include <utility>

#include "media/ts_packet.h"

namespace mixcast {
namespace {

constexpr Duration kMinFrameTime = 4ms;
constexpr Duration kMaxFrameTime = 1s;  // A longer gap is a break in the stream.
constexpr int kRecentFrames = 512;

Duration between(std::int64_t from, std::int64_t to) {
  return Duration{ticks_between(from, to) * 1'000'000 / kTsTicksPerSecond};
}

}  // namespace

StreamClock::Step StreamClock::advance(std::optional<std::int64_t> dts, Duration elapsed) {
  const auto before = std::exchange(last_dts_, dts);
  const Duration stamped = dts && before ? between(*before, *dts) : 0s;
  // A source that dropped frames says so by a step as long as its silence.
  const bool continuous = stamped > -kMaxFrameTime && stamped <= elapsed + kMaxFrameTime;
  const bool usable = continuous && stamped > 0s;
  // Timestamps that run at all show a new encoder, even if a long burst has put them ahead of our clock.
  const bool running = trusts_timestamps() || 2 * stamped_ > elapsed_;
  return {.length = usable && trusts_timestamps() ? stamped : elapsed_ / std::max(frames_, 1),
          .stamped = usable ? stamped : 0s,
          .restarted = !continuous && running};
}

void StreamClock::compare(const Step& step, Duration elapsed) {
  if (elapsed > kMaxFrameTime) return;
  elapsed_ += elapsed;
  stamped_ += step.stamped;
  if (++frames_ < kRecentFrames) return;
  elapsed_ /= 2;
  stamped_ /= 2;
  frames_ /= 2;
}

bool StreamClock::trusts_timestamps() const {
  if (elapsed_ < frames_ * kMinFrameTime) return true;  // A file has no pace to compare with.
  // The second of slack is for an encoder's first burst.
  return std::chrono::abs(stamped_ - elapsed_) <= elapsed_ / 8 + (stamped_ > elapsed_ ? 1s : 100ms);
}

}  // namespace mixcast
