#include "media/input_dater.h"

#include <algorithm>
#include <utility>

namespace mixcast {
namespace {

// A shorter time without a look goes unnoticed. It fits between the longest delay and the oldest allowed age.
constexpr Duration kStall = 200ms;
constexpr Duration kMaxFrameTime = 1s;  // A longer gap is a break in the stream.
constexpr int kPaceFrames = 512;
// Input that gains less than kGain on the clock in kPatience is live.
constexpr Duration kGain = 20ms;
constexpr Duration kPatience = 400ms;
// Silence proves nothing: a source that was blocked may take its time to wake.
constexpr Duration kMaxCountedSilence = 100ms;

}  // namespace

void InputDater::look(Instant now, bool found) {
  if (now - last_look_ > kStall) {
    backlog_ = Backlog{.born = backlog_ ? backlog_->born : last_look_};
  } else if (backlog_ && found) {
    backlog_->without_gain += std::min(now - last_found_, kMaxCountedSilence);
    if (backlog_->without_gain > kPatience) backlog_.reset();
  }
  last_look_ = now;
  if (found) last_found_ = now;
}

Instant InputDater::date(Instant read, const TsPacket& packet) {
  video_.observe(packet);
  if (video_.is_video(packet) && packet.starts_unit()) handle_frame(packet.dts());
  return backlog_ ? std::min(read, backlog_->born) : read;
}

Instant InputDater::next_look() const { return last_look_ + kStall / 4; }

void InputDater::handle_frame(std::optional<std::int64_t> dts) {
  const Duration step = frame_time(dts);
  last_dts_ = dts;
  if (!backlog_) return measure_pace(last_look_ - std::exchange(last_frame_, last_look_));

  last_frame_ = backlog_->born = std::max(backlog_->born, last_frame_ + step);
  const Duration lag = last_look_ - backlog_->born;
  if (lag <= 0s) {
    last_frame_ = last_look_;
    backlog_.reset();
  } else if (lag < backlog_->least_lag - kGain) {
    backlog_ = Backlog{.born = backlog_->born, .least_lag = lag};
  }
}

void InputDater::measure_pace(Duration gap) {
  if (gap > kMaxFrameTime) return;
  paced_time_ += gap;
  if (++paced_frames_ < kPaceFrames) return;
  paced_time_ /= 2;
  paced_frames_ /= 2;
}

Duration InputDater::frame_time(std::optional<std::int64_t> dts) const {
  const Duration stamped{dts && last_dts_ ? (*dts - *last_dts_) * 1'000'000 / kTsTicksPerSecond : 0};
  if (stamped > 0s && stamped <= kMaxFrameTime) return stamped;
  return paced_time_ / std::max(paced_frames_, 1);
}

}  // namespace mixcast
