#include "lab/check/smooth.h"

#include <bit>

#include "lab/check/excuses.h"

namespace mixcast::lab {

constexpr Duration kOnTimeSlack = 250ms;
constexpr Duration kMaxStart = 15s;

namespace {

Duration age_of(const Moment& now, std::size_t index) {
  return now.at - now.record.publications.all()[index].born;
}

}  // namespace

void SmoothChecker::advance(const Moment& now) {
  check_start(now);
  for (; settled_ < now.record.publications.all().size() && age_of(now, settled_) >= kMaxAge; ++settled_) {
    if (stretch_) stretch_->settle(now, settled_, *fate_of(settled_));
    if (!fates_.empty()) fates_.pop_front();
  }
}

void SmoothChecker::decoded(const Moment& now, std::size_t index, const Decoded& event) {
  Fate* fate = fate_of(index);
  if (!fate) return;
  const auto age = std::chrono::ceil<std::chrono::milliseconds>(age_of(now, index));
  fate->decode_ms = std::clamp<std::int64_t>(age.count(), 0, fate->decode_ms);
  fate->flight_ms =
      static_cast<std::int16_t>(std::clamp<std::int64_t>(event.flight / 1ms, 0, fate->decode_ms));
  fate->holdup = event.holdup;
}

void SmoothChecker::played(const Moment& now, std::size_t index) {
  if (!has_played_ && !hindered_) stretch_.emplace(now.at, index);
  has_played_ = true;
  last_played_ = index;
  waiting_since_.reset();
  Fate* fate = fate_of(index);
  if (!fate || fate->played) return;
  fate->played = true;
  fate->on_time = age_of(now, index) <= now.record.facts.delay + kOnTimeSlack + now.record.facts.clock_error;
}

void SmoothChecker::changed(const Moment& now, Change change) {
  if (change == Change::kThrottled) return;
  if (change == Change::kExited) now.broke(Promise::kSmooth, "exited by itself");
  if (change != Change::kRecovered) return end_stretch(now);
  if (!hindered_) return;
  hindered_ = false;
  if (has_played_) {
    stretch_.emplace(now.at, std::nullopt);
  } else {
    waiting_since_ = now.at;
  }
}

void SmoothChecker::list_hot(HotMemory& hot) const {
  if (fates_.empty()) return;
  hot.add(fates_.front());
  hot.add(fates_.back());
  if (last_played_ - settled_ < fates_.size()) hot.add(fates_[last_played_ - settled_]);
}

void SmoothChecker::check_start(const Moment& now) {
  if (!waiting_since_ || !service_was_up(now.record.facts, {*waiting_since_, now.at}, kMaxStart)) return;
  now.broke(Promise::kSmooth, "has not played, though free to since {:.2f} s", to_seconds(*waiting_since_));
  waiting_since_.reset();
}

void SmoothChecker::end_stretch(const Moment& now) {
  if (stretch_) stretch_->end(now);
  stretch_.reset();
  waiting_since_.reset();
  hindered_ = true;
}

Fate* SmoothChecker::fate_of(std::size_t index) {
  if (index < settled_) return nullptr;
  const std::size_t needed = index - settled_ + 1;
  if (needed > fates_.capacity()) fates_.set_capacity(std::bit_ceil(needed));
  while (fates_.size() < needed) fates_.push_back({});
  return &fates_[index - settled_];
}

}  // namespace mixcast::lab
