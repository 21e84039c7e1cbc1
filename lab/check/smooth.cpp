#include "lab/check/smooth.h"

#include <bit>

#include "lab/check/excuses.h"

namespace mixcast::lab {
namespace {

constexpr Duration kOnTimeSlack = 250ms;

Duration age_of(const Moment& now, std::size_t index) {
  return now.at - now.record.publications.all()[index].born;
}

std::uint16_t whole_ms(Duration age) {
  return std::clamp<std::int64_t>(std::chrono::ceil<std::chrono::milliseconds>(age).count(), 0,
                                  Fate::kNeverMs);
}

}  // namespace

SmoothChecker::SmoothChecker(const RunFacts& facts, const ViewerFacts& viewer, Duration started)
    : started_(started), free_since_(started), start_limit_(started) {
  if (facts.overload) windows_ = std::make_unique<OverloadWindows>(facts, viewer);
}

void SmoothChecker::advance(const Moment& now) {
  if (start_limit_) start_limit_->advance(now);
  while (settled_ < now.record.publications.all().size() && age_of(now, settled_) >= kMaxAge)
    settle_next(now);
  if (windows_) windows_->close_before(now, now.at - kMaxAge, free_since_);
}

void SmoothChecker::decoded(const Moment& now, std::size_t index, const Decoded& event) {
  Fate* fate = fate_of(index);
  if (!fate || now.record.publications.all()[index].empty_in(event.rung)) return;
  fate->decode_ms = std::min(whole_ms(age_of(now, index)), fate->decode_ms);
  fate->flight_ms =
      static_cast<std::int16_t>(std::clamp<std::int64_t>(event.flight / 1ms, 0, fate->decode_ms));
  fate->holdup = event.holdup;
}

void SmoothChecker::played(const Moment& now, std::size_t index, Rung rung) {
  if (!first_played_at_ && free_since_) stretch_.emplace(now.at, Stretch::Join{started_, index});
  first_played_at_ = first_played_at_.value_or(now.at);
  last_played_ = index;
  start_limit_.reset();

  const Publication& segment = now.record.publications.all()[index];
  const Play play{.born = segment.born,
                  .age = now.at - segment.born,
                  .catching_up = stretch_ && now.at <= stretch_->began() + kCatchUp};
  segment.empty_in(rung) ? first_picture_.passed(index) : first_picture_.played(index, segment, play);
  Fate* fate = fate_of(index);
  if (!fate || fate->played) return;
  if (stretch_) stretch_->note_age(play.age);
  fate->played = true;
  fate->rung = rung;
  fate->play_ms = whole_ms(play.age);
  fate->catching_up = play.catching_up;
  fate->on_time = play.age <= now.record.facts.delay + kOnTimeSlack + now.record.facts.clock_error ||
                  now.at <= *first_played_at_ + kCatchUp;
}

void SmoothChecker::told_to_retry(const Moment& now, Duration after) {
  if (start_limit_) start_limit_->told_to_retry(now, after);
}

void SmoothChecker::changed(const Moment& now, Change change) {
  if (change == Change::kThrottled) return;
  if (change == Change::kNarrowed)
    return narrowings_.push_back(excused_by_narrowing(now.record.facts, now.at));
  if (change == Change::kExited) now.broke(Promise::kSmooth, "exited by itself");
  if (change != Change::kRecovered) return end_stretch(now);
  if (free_since_) return;
  free_since_ = now.at;
  if (first_played_at_) {
    stretch_.emplace(now.at, std::nullopt);
  } else {
    start_limit_.emplace(now.at);
  }
}

void SmoothChecker::list_hot(HotMemory& hot) const {
  if (fates_.empty()) return;
  hot.add(fates_.front());
  hot.add(fates_.back());
  if (last_played_ - settled_ < fates_.size()) hot.add(fates_[last_played_ - settled_]);
}

void SmoothChecker::settle_next(const Moment& now) {
  Fate fate = fates_.empty() ? Fate{} : fates_.front();
  const Publication& segment = now.record.publications.all()[settled_];
  if (fate.played) settled_rung_ = fate.rung;
  fate.rung = settled_rung_;
  fate.narrowed =
      std::ranges::any_of(narrowings_, [&](Span births) { return births.contains(segment.born); });
  if (stretch_ && !segment.empty_in(fate.rung)) stretch_->settle(now, settled_, fate);
  if (windows_ && !segment.empty_in(fate.rung)) windows_->settle(now, segment, fate, free_since_);
  if (!fates_.empty()) fates_.pop_front();
  ++settled_;
}

void SmoothChecker::end_stretch(const Moment& now) {
  if (stretch_) {
    for (std::size_t i = 0; i < fates_.size(); ++i) stretch_->trail(now, settled_ + i, fates_[i]);
    stretch_->end(now);
  }
  stretch_.reset();
  start_limit_.reset();
  free_since_.reset();
}

Fate* SmoothChecker::fate_of(std::size_t index) {
  if (index < settled_) return nullptr;
  const std::size_t needed = index - settled_ + 1;
  if (needed > fates_.capacity()) fates_.set_capacity(std::bit_ceil(needed));
  while (fates_.size() < needed) fates_.push_back({});
  return &fates_[index - settled_];
}

}  // namespace mixcast::lab
