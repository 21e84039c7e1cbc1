#include "lab/check/stall.h"

namespace mixcast::lab {

constexpr Duration kMaxSilence = 4s;
constexpr Duration kMaxRetryAfter = 5s;

void StallChecker::advance(const Moment& now) {
  const Duration silence = paused_at_.value_or(now.at) - last_sign_;
  if (reported_ || silence <= kMaxSilence + retry_after_) return;
  reported_ = true;
  now.broke(Promise::kStall, "silent for {} ms or more, where {} are allowed", silence / 1ms,
            (kMaxSilence + retry_after_) / 1ms);
}

void StallChecker::played(const Moment& now) {
  has_played_ = true;
  gave_sign(now);
}

void StallChecker::skipped(const Moment& now) {
  if (has_played_) gave_sign(now);
}

void StallChecker::told_to_retry(const Moment& now, Duration after) {
  if (after > kMaxRetryAfter) now.broke(Promise::kStall, "put off its retry by {} ms", after / 1ms);
  gave_sign(now, after);
}

void StallChecker::gave_sign(const Moment& now, Duration retry_after) {
  last_sign_ = paused_at_.value_or(now.at);
  retry_after_ = retry_after;
  reported_ = false;
}

void StallChecker::changed(const Moment& now, Change change) {
  if (change == Change::kCutOff) cut_without_page_ = lacks_page_;
  if (!paused_at_ && (change == Change::kPaused || cut_without_page_)) paused_at_ = now.at;
  cut_off_ = change == Change::kCutOff;
  if (change == Change::kRecovered && !cut_without_page_) resume(now);
}

void StallChecker::loaded(const Moment& now, PageLoad load) {
  lacks_page_ = load == PageLoad::kRequested;
  if ((!cut_off_ || !lacks_page_) && std::exchange(cut_without_page_, false)) resume(now);
}

void StallChecker::resume(const Moment& now) {
  last_sign_ += now.at - std::exchange(paused_at_, std::nullopt).value_or(now.at);
}

}  // namespace mixcast::lab
