#include "lab/check/stretch.h"

#include "lab/check/excuses.h"

namespace mixcast::lab {

constexpr Duration kJudgedLength = 30s;
constexpr Duration kSettlingTime = 3s;
constexpr Duration kBacklogAfterStart = 1s;
constexpr Duration kFreeAgeAfterFault = 2s;
constexpr Duration kFreeLoss = 3s;
constexpr Duration kLadderSettling = 30s;

void Stretch::settle(const Moment& now, std::size_t index, const Fate& fate) {
  const Publication& segment = now.record.publications.all()[index];
  if (join_ ? index < join_->first_played : segment.born <= began_) return;
  if (fate.narrowed || is_excused(now.record.facts, segment)) return picture_.excuse(segment, fate);

  if (due_++ == 0 && fate.played) first_due_age_ = 1ms * fate.play_ms;
  count_ages(now, segment, fate);
  count_timeliness(now, segment, fate);
  const Duration seen = picture_.span();
  const Rung shown = picture_.broken() ? kWholeStream : Rung{fate.rung};
  const bool glitch = picture_.see(segment, fate);
  if (segment.born >= now.record.facts.ramp + kLadderSettling)
    now.tally.experience.classes[now.viewer.audience_class].in_rung[shown] += picture_.span() - seen;
  if (!glitch) return;
  ++glitches_;
  ++now.tally.second(segment.born)[Count::kGlitches];
}

void Stretch::trail(const Moment& now, std::size_t index, const Fate& fate) {
  const Publication& segment = now.record.publications.all()[index];
  is_excused(now.record.facts, segment) ? picture_.excuse(segment, fate) : picture_.trail(segment, fate);
}

void Stretch::end(const Moment& now) {
  if (due_ == 0) return;
  const Duration lost = picture_.lost() + lost_after_fault(now.record.facts);
  Counts& counts = now.tally.second(now.at);
  counts[Count::kLostUs] += lost.count();
  counts[Count::kSpannedUs] += picture_.span().count();
  if (now.at - began_ < kJudgedLength) return;
  ++counts[Count::kLongStretches];
  if (glitches_ == 0 && lost == 0s) ++counts[Count::kCleanStretches];
  const auto note = [&](WorstStretch& worst, double badness) {
    worst = std::max(worst, {badness, now.viewer.number, began_, now.at});
  };
  note(now.tally.most_missed, static_cast<double>(missed_) / due_);
  note(now.tally.slowest_decode, decode_p99_ms());
  note(now.tally.most_lost, to_ms(lost));
  judge(now, lost);
}

void Stretch::count_ages(const Moment& now, const Publication& segment, const Fate& fate) {
  const Duration decode_age = 1ms * fate.decode_ms;
  if (is_backlog(segment)) {
    ++backlog_;
    now.tally.backlog_decode.add(decode_age);
    now.tally.backlog_wait.add(decode_age == kMaxAge ? kMaxAge : segment.born + decode_age - began_);
    return;
  }
  now.tally.decode.add({decode_age, 1ms * fate.flight_ms, fate.holdup}, segment, now.viewer,
                       phase_of(segment));
  now.tally.play.add(1ms * fate.play_ms);
  keep_if_slow(now, fate.decode_ms);
}

void Stretch::count_timeliness(const Moment& now, const Publication& segment, const Fate& fate) {
  ++now.tally.second(segment.born)[Count::kDue];
  if (fate.on_time) {
    ++now.tally.second(segment.born)[Count::kOnTime];
    return;
  }
  misses_ = {missed_ == 0 ? segment.born : misses_.from, segment.born};
  ++missed_;
  if (fate.played) ++late_;
}

void Stretch::judge(const Moment& now, Duration lost) {
  const char* since = join_ ? "it first played" : "its fault ended";
  if (missed_ * 100 > due_) {
    now.broke(Promise::kSmooth,
              "missed {} of {} ({} played late) born {:.2f} to {:.2f} s, since {} at {:.2f} s", missed_, due_,
              late_, to_seconds(misses_.from), to_seconds(misses_.to), since, to_seconds(began_));
  } else if (!now.record.facts.in_step && lost > (now.at - began_) / 100 + kFreeLoss) {
    now.broke(Promise::kSmooth, "lost {} ms in {} glitches, since {} at {:.2f} s", lost / 1ms, glitches_,
              since, to_seconds(began_));
  }
}

// The "first age after a fault" may be read as that of anything played, or of the first segment due. The
// worse counts.
Duration Stretch::lost_after_fault(const RunFacts& facts) const {
  if (join_ || facts.in_step) return 0s;
  return std::max({first_age_.value_or(0s), first_due_age_.value_or(0s), kFreeAgeAfterFault}) -
         kFreeAgeAfterFault;
}

bool Stretch::is_backlog(const Publication& segment) const {
  return join_ && segment.born < std::min(began_, join_->process_started + kBacklogAfterStart);
}

Phase Stretch::phase_of(const Publication& segment) const {
  if (segment.born >= began_ + kSettlingTime) return Phase::kSettled;
  return join_ ? Phase::kJoining : Phase::kRecovering;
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
  if (slowest_.empty()) return 0;
  std::ranges::sort(slowest_, std::greater{});
  return slowest_[std::min<std::size_t>((due_ - backlog_) / 100, slowest_.size() - 1)];
}

}  // namespace mixcast::lab
