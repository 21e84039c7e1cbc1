#include "media/stream_clock.h"

#include <algorithm>
#include <utility>

#include "media/ts_packet.h"

namespace mixcast {
namespace {

constexpr Duration kMinFrameTime = 4ms;
constexpr Duration kMaxFrameTime = 1s;  // A longer gap is a break in the stream.
constexpr Duration kLongestBatch = 2s;  // A longer wait for a source's next write is a break, too.
// Timestamps that get ahead of our clock more slowly, or further, run at another speed.
constexpr int kBurstSpeed = 3;
constexpr Duration kLongestBurst = 10s;
constexpr int kSlowestSource = 4;  // Timestamps that are so many times slower as good as stand still.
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
  // The frames that a slow source has dropped took their time too, at its own pace.
  const bool has_dropped = usable && stamped > kMaxFrameTime && kSlowestSource * stamped_ > elapsed_;
  const Duration measured =
      has_dropped ? std::min(elapsed, stamped * (elapsed_ / 1ms) / std::max<std::int64_t>(stamped_ / 1ms, 1))
                  : elapsed_ / std::max(frames_, 1);
  return {.length = usable && trusts_timestamps() ? stamped : measured,
          .stamped = usable ? stamped : 0s,
          .restarted = !continuous && running};
}

Duration StreamClock::compare(const Step& step, Duration elapsed) {
  if (step.restarted) burst_ = 0s;
  if (elapsed > (step.stamped > 0s ? kLongestBatch : kMaxFrameTime)) return 0s;
  stamped_ += step.stamped;
  const Duration room = kBurstSpeed * elapsed < step.stamped ? kLongestBurst - burst_ : 0s;
  const Duration ahead = std::clamp<Duration>(stamped_ - elapsed_ - elapsed, 0s, room);
  burst_ += ahead;
  elapsed_ += elapsed + ahead;
  if (++frames_ == kRecentFrames) forget_half();
  return elapsed + ahead;
}

void StreamClock::forget_half() {
  elapsed_ /= 2;
  stamped_ /= 2;
  frames_ /= 2;
}

bool StreamClock::trusts_timestamps() const {
  if (elapsed_ < frames_ * kMinFrameTime) return true;  // A file has no pace to compare with.
  // The second of slack is for a batch of frames.
  return std::chrono::abs(stamped_ - elapsed_) <= elapsed_ / 8 + (stamped_ > elapsed_ ? 1s : 100ms);
}

}  // namespace mixcast
