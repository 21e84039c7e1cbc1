#pragma once

#include <algorithm>

#include "base/units.h"

namespace mixcast {

// Lone origins with one key that have both waited for a tracker begin at once when it comes, each with a
// backlog that it numbers as fast as the clock allows. The earlier would be deep in the later's numbers
// before it heard of that. So a run that had to wait begins late, and stays as far behind the clock, as it
// takes to hear of a rival. Any other run uses a number once a tracker has answered since its time: a rival
// that had begun with that number would have been in the answer.
class RivalGuard {
 public:
  // Three announcements, of which one may be lost.
  static constexpr Duration kNews = 800ms;
  // Longer than a start takes while any tracker answers.
  static constexpr Duration kLongWait = 500ms;
  // For a rival's first announcement to reach the tracker.
  static constexpr Duration kPath = 150ms;

  // When the latest announcement left that a tracker has answered.
  void note_answered(Instant sent) { answered_ = sent; }
  // After every sleep. `waits`: the origin may not number.
  void advance(Instant now, bool waits) {
    if (waits) {
      waiting_since_ = std::min(waiting_since_, now);
    } else if (waiting_since_ != kNever) {
      began_ = now - waiting_since_ > kLongWait ? now : kLongAgo;
      waiting_since_ = kNever;
    }
  }
  // When to use a number that the clock allows at `allowed`.
  [[nodiscard]] Instant put_off(Instant allowed) const {
    const bool is_free = began_ == kLongAgo && allowed <= answered_ - kPath;
    return is_free || allowed == kNever ? allowed : std::max(allowed, began_) + kNews;
  }

 private:
  Instant answered_ = kLongAgo;
  Instant waiting_since_ = kNever;
  Instant began_ = kLongAgo;  // Of a run that had to wait.
};

}  // namespace mixcast
