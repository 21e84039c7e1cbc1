#include "protocol/transport/fast_path.h"

#include <algorithm>

namespace mixcast {
namespace {

constexpr Duration kStillBusy = 1s;
constexpr Duration kKnockPeriod = 400ms;
constexpr Duration kRepeatAfter = 150ms;
// Four knocks in a row are then lost. With the period, it is less than a receiver's lease.
constexpr Duration kPatience = 650ms;
// A browser that cannot take it never answers.
constexpr int kEagerKnocks = 12;
constexpr Duration kRest = 5s;

}  // namespace

bool FastPath::carries(Instant now, bool bulk) {
  if (bulk) busy_until_ = now + kStillBusy;
  return bypass_.out && now < busy_until_;
}

bool FastPath::poll_knock(Instant now) {
  const bool repeats = unanswered_ > 0 && unanswered_ < kEagerKnocks;
  if (bypass_.out && !repeats && now >= busy_until_) return false;
  if (now - knocked_ < (repeats ? kRepeatAfter : bypass_.out ? kKnockPeriod : kRest)) return false;
  knocked_ = now;
  unanswered_since_ = std::min(unanswered_since_, now);
  unanswered_ = std::min(unanswered_ + 1, kEagerKnocks);
  return true;
}

void FastPath::note_heard() {
  if (unanswered_ == 0) return;
  bypass_.out = true;
  unanswered_ = 0;
  unanswered_since_ = kNever;
}

bool FastPath::poll_left(Instant now, bool allowed) {
  if (!allowed) unanswered_ = 0;
  if (!bypass_.out || (allowed && unanswered_since_ > now - kPatience)) return false;
  bypass_.out = false;
  unanswered_since_ = kNever;
  return true;
}

}  // namespace mixcast
