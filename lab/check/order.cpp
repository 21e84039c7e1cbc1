#include "lab/check/order.h"

#include <utility>

namespace mixcast::lab {

void OrderChecker::played(const Moment& now, const Publication& segment) {
  if (last_played_ >= segment.segment) {
    now.broke(Promise::kOrder, "played segment {} after {}", segment.segment, *last_played_);
  }
  last_played_ = segment.segment;

  // A write that a pause interrupted was begun when the pause came, so it is judged by its age then.
  const auto interrupted_at = std::exchange(interrupted_at_, std::nullopt);
  const bool interrupted = interrupted_at > segment.published;
  const Duration age = (interrupted ? *interrupted_at : now.at) - segment.born;
  now.tally.play_age_max = std::max(now.tally.play_age_max, age);
  if (age > kMaxAge + now.record.facts.clock_error)
    now.broke(Promise::kOrder, "played segment {} at an age of {} ms", segment.segment, age / 1ms);
}

void OrderChecker::changed(const Moment& now, Change change) {
  // Only a real process can be stopped in the middle of a write.
  if (change == Change::kPaused && now.record.facts.mode == Mode::kProcesses) paused_at_ = now.at;
  if (change == Change::kRecovered && paused_at_) interrupted_at_ = std::exchange(paused_at_, std::nullopt);
}

}  // namespace mixcast::lab
