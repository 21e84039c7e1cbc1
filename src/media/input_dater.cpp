#include "media/input_dater.h"

#include <algorithm>

namespace mixcast {
namespace {

// A shorter stall goes unnoticed. It fits between the longest delay and the oldest allowed age.
constexpr Duration kStall = 200ms;
// Input that gains less than kGain on the clock in kPatience is live.
constexpr Duration kGain = 20ms;
constexpr Duration kPatience = 400ms;
// Silence proves nothing: a source that was blocked may take its time to wake.
constexpr Duration kMaxCountedSilence = 100ms;
constexpr Duration kSameWrite = 2ms;

}  // namespace

void InputDater::look(Instant now, bool found) {
  if (now - last_look_ > kStall) {
    backlog_ = Backlog{.born = backlog_ ? backlog_->born : last_look_, .in_doubt = in_doubt()};
  } else if (backlog_ && now - last_found_ > kStall && backlog_->least_lag.value_or(kStall) < kStall) {
    backlog_.reset();  // It had as good as caught up. This silence is another matter.
  } else if (backlog_ && found) {
    backlog_->without_gain += std::min(now - last_found_, kMaxCountedSilence);
    if (backlog_->without_gain > kPatience) {
      retracted_ = backlog_->in_doubt;
      end_backlog();
    }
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
  const Duration gap = last_look_ - last_frame_;
  const StreamClock::Step step = stream_clock_.advance(dts, gap);
  if (!backlog_ && is_source_stall(gap, step)) backlog_ = Backlog{.born = last_frame_, .source_stall = gap};
  const Duration silence = last_look_ - std::exchange(last_frame_read_, last_look_);
  if (silence > kSameWrite) usual_gap_ += (std::min<Duration>(silence, 1s) - usual_gap_) / 4;
  if (backlog_) return date_backlog(step.length);

  stream_clock_.compare(step, gap);
  last_frame_ = last_look_;
}

bool InputDater::is_source_stall(Duration gap, const StreamClock::Step& step) const {
  return last_frame_ != kLongAgo && !step.restarted && gap - step.length > kStall && gap > 2 * usual_gap_;
}

void InputDater::date_backlog(Duration step) {
  Backlog& backlog = *backlog_;
  last_frame_ = backlog.born = std::max(backlog.born, last_frame_ + step);
  const Duration lag = last_look_ - backlog.born;
  const bool gained = backlog.least_lag && lag < *backlog.least_lag - kGain;
  if (gained || !backlog.least_lag) backlog.least_lag = lag;
  if (gained) backlog.without_gain = 0s;
  if (gained && backlog.source_stall) stall_ = std::exchange(backlog.source_stall, std::nullopt);
  backlog.in_doubt = !gained && lag > kStall;
  if (lag <= 0s) end_backlog();
}

void InputDater::end_backlog() {
  last_frame_ = last_look_;
  backlog_.reset();
}

}  // namespace mixcast
