#include "monitor/input_meter.h"

namespace mixcast {
namespace {

constexpr Duration kSilence = 1500ms;
// Scene cuts bring extra keyframes, so the latest interval alone would make a warning flicker.
constexpr Duration kIntervalMemory = 20s;

}  // namespace

void InputMeter::add(Instant now, const Segment& segment) {
  if (!live(now)) {
    *this = {};
    last_keyframe_ = now;
  }
  // By birth, or an encoder that catches up would pass for a fast one.
  rate_.note(Instant{segment.born.time_since_epoch()}, bytes_);
  bytes_ += segment.size;
  last_input_ = now;
  sniffer_.add(segment);
  if (!segment.keyframe) return;
  if (now - last_keyframe_ > longest_interval_ || now - longest_ended_ > kIntervalMemory) {
    longest_interval_ = now - last_keyframe_;
    longest_ended_ = now;
  }
  last_keyframe_ = now;
}

bool InputMeter::live(Instant now) const { return now - last_input_ < kSilence; }

Rate InputMeter::rate(Instant now) const { return live(now) ? rate_.rate() : Rate{}; }

Duration InputMeter::keyframe_interval(Instant now) const {
  return live(now) ? std::max(longest_interval_, last_input_ - last_keyframe_) : Duration{};
}

}  // namespace mixcast
