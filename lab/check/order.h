#pragma once

#include "lab/check/moment.h"

namespace mixcast::lab {

// Promise 2: played numbers strictly increase, and nothing older than 6 s is played.
class OrderChecker {
 public:
  void played(const Moment& now, const Publication& segment);
  void changed(const Moment& now, Change change);

 private:
  std::optional<SegmentId> last_played_;
  std::optional<Duration> paused_at_;
  std::optional<Duration> interrupted_at_;  // Set from a pause's end until the next output.
};

}  // namespace mixcast::lab
