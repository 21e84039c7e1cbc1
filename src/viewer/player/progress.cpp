#include "viewer/player/progress.h"

namespace mixcast {
namespace {

constexpr Duration kLongestSilence = 1100ms;  // A segment holds at most 1 s.
constexpr Duration kLately = 3s;

}  // namespace

void Progress::note(Instant now, const ViewerEvent& event) {
  if (std::holds_alternative<Played>(event)) played_ = now;
  if (std::holds_alternative<Skipped>(event)) skipped_ = now;
  if (std::holds_alternative<Ended>(event)) ended_ = true;
  if (const auto* retry = std::get_if<RetryLater>(&event)) {
    retry_at_ = now + retry->after;
    retry_reason_ = retry->reason;
  }
}

Progress::State Progress::state(Instant now) const {
  if (ended_) return State::kEnded;
  if (played_ >= skipped_ && now - played_ <= kLongestSilence) return State::kLive;
  if (now < retry_at_) return State::kRetrying;
  if (skipped_lately(now)) return State::kSkipping;
  return played_ == kLongAgo ? State::kJoining : State::kPaused;
}

bool Progress::skipped_lately(Instant now) const { return now - skipped_ < kLately; }

std::string_view name_of(Progress::State state) {
  constexpr std::string_view kNames[] = {"joining", "retrying", "live", "skipping", "paused", "ended"};
  return kNames[static_cast<int>(state)];
}

}  // namespace mixcast
