#pragma once

#include "lab/check/moment.h"

namespace mixcast::lab {

// Promise 4: a viewer never goes 4 s of its own clock without playing, skipping or saying when it retries.
class StallChecker {
 public:
  explicit StallChecker(Duration started) : last_sign_(started) {}

  // Before anything else at this moment.
  void advance(const Moment& now);
  void gave_sign(const Moment& now, Duration retry_after = {});
  void changed(const Moment& now, Change change);

 private:
  Duration last_sign_;  // Moved forward by pauses.
  Duration retry_after_{};
  std::optional<Duration> paused_at_;
  bool reported_ = false;
};

}  // namespace mixcast::lab
