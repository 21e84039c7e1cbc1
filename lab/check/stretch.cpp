#include "lab/check/stretch.h"

#include "lab/check/excuses.h"

namespace mixcast::lab {

constexpr Duration kJudgedLength = 30s;
constexpr Duration kSettlingTime = 3s;

void Stretch::settle(const Moment& now, std::size_t index, const Fate& fate) {
  const Publication& segment = now.record.publications.all()[index];
  const bool inside = first_played_ ? index >= *first_played_ : segment.born > began_;
  if (!inside || is_excused(now.record.facts, segment.born)) return;

  ++due_;
  ++now.tally.second(segment.born)[Count::kDue];
  now.tally.decode.add({1ms * fate.decode_ms, 1ms * fate.flight_ms, fate.holdup}, segment, now.viewer,
                       phase_of(segment));
  keep_if_slow(now, fate.decode_ms);
  if (fate.on_time) {
    ++now.tally.second(segment.born)[Count::kOnTime];
    return;
  }
  misses_ = {missed_ == 0 ? segment.born : misses_.from, segment.born};
  ++missed_;
  if (fate.played) ++late_;
}

void Stretch::end(const Moment& now) {
  if (now.at - began_ < kJudgedLength || due_ == 0) return;
  const auto note = [&](WorstStretch& worst, double badness) {
    worst = std::max(worst, {badness, now.viewer.number, began_, now.at});
  };
  note(now.tally.most_missed, static_cast<double>(missed_) / due_);
  note(now.tally.slowest_decode, decode_p99_ms());
  if (missed_ * 100 <= due_) return;
  now.broke(Promise::kSmooth,
            "missed {} of {} ({} played late) born {:.2f} to {:.2f} s, since {} at {:.2f} s", missed_, due_,
            late_, to_seconds(misses_.from), to_seconds(misses_.to),
            first_played_ ? "it first played" : "its fault ended", to_seconds(began_));
}

Phase Stretch::phase_of(const Publication& segment) const {
  if (segment.born >= began_ + kSettlingTime) return Phase::kSettled;
  return first_played_ ? Phase::kJoining : Phase::kRecovering;
}

// Keeps the slowest 1% of up to 200 segments a second. Beyond that the percentile errs on the high side.
void Stretch::keep_if_slow(const Moment& now, std::uint16_t decode_ms) {
  const std::size_t room = 2 * (now.record.facts.duration / 1s + 1);
  if (slowest_.size() == room) {
    if (decode_ms <= slowest_.front()) return;
    std::ranges::pop_heap(slowest_, std::greater{});
    slowest_.pop_back();
  }
  slowest_.push_back(decode_ms);
  std::ranges::push_heap(slowest_, std::greater{});
}

int Stretch::decode_p99_ms() {
  std::ranges::sort(slowest_, std::greater{});
  return slowest_[std::min<std::size_t>(due_ / 100, slowest_.size() - 1)];
}

}  // namespace mixcast::lab
