#include "origin/status/input_meter.h"

#include <utility>

namespace mixcast {
namespace {

constexpr Duration kSilence = 1500ms;
constexpr Duration kLongestStill = 5s;  // Slides come seldom, while their sound goes on.
constexpr Duration kPeakMemory = 20s;

}  // namespace

void InputMeter::Peak::note(Instant now, Duration latest) {
  if (latest > value || now - seen > kPeakMemory) *this = {latest, now};
}

void InputMeter::add(Instant now, const Segment& segment) {
  if (!flows(now)) {
    *this = {};
    last_picture_ = now;
    last_keyframe_ = segment.born;
  }
  // By birth, or an encoder that catches up would pass for a fast one.
  rate_.note(Instant{segment.born.time_since_epoch()}, bytes_);
  bytes_ += segment.size;
  last_input_ = now;
  if (sniffer_.add(segment)) {
    if (now - last_picture_ >= kLongestStill) last_keyframe_ = segment.born;  // That was no interval.
    last_picture_ = now;
  }
  burst_ = burst_.next(segment.born - std::exchange(last_born_, segment.born), segment.size, rate_.rate());
  // A peak that has lapsed gives way to a keyframe's, not to a small frame's.
  if (segment.keyframe || burst_.total() > longest_burst_.value) longest_burst_.note(now, burst_.total());
  if (segment.keyframe)
    longest_interval_.note(now, segment.born - std::exchange(last_keyframe_, segment.born));
}

bool InputMeter::flows(Instant now) const { return now - last_input_ < kSilence; }

bool InputMeter::lacks_pictures(Instant now) const {
  return flows(now) && now - last_picture_ >= kLongestStill;
}

Rate InputMeter::rate(Instant now) const { return live(now) ? rate_.rate() : Rate{}; }

Duration InputMeter::keyframe_interval(Instant now) const {
  return live(now) ? std::max(longest_interval_.value, last_born_ - last_keyframe_) : Duration{};
}

}  // namespace mixcast
