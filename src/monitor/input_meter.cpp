#include "monitor/input_meter.h"

#include <utility>

namespace mixcast {
namespace {

constexpr Duration kSilence = 1500ms;
constexpr Duration kPeakMemory = 20s;

}  // namespace

void InputMeter::Peak::note(Instant now, Duration latest) {
  if (latest > value || now - seen > kPeakMemory) *this = {latest, now};
}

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
  burst_ = burst_.next(segment.born - std::exchange(last_born_, segment.born), segment.size, rate_.rate());
  // A peak that has lapsed gives way to a keyframe's, not to a small frame's.
  if (segment.keyframe || burst_.total() > longest_burst_.value) longest_burst_.note(now, burst_.total());
  if (segment.keyframe) longest_interval_.note(now, now - std::exchange(last_keyframe_, now));
}

bool InputMeter::live(Instant now) const { return now - last_input_ < kSilence; }

Rate InputMeter::rate(Instant now) const { return live(now) ? rate_.rate() : Rate{}; }

Duration InputMeter::keyframe_interval(Instant now) const {
  return live(now) ? std::max(longest_interval_.value, last_input_ - last_keyframe_) : Duration{};
}

}  // namespace mixcast
