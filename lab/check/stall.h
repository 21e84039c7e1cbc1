#pragma once

#include "lab/check/moment.h"

namespace mixcast::lab {

// Promise 4: a viewer never goes 4 s of its own clock without playing, skipping or saying when it retries.
// Before it has played, skipping does not count.
class StallChecker {
 public:
  explicit StallChecker(Duration started) : last_sign_(started) {}

  // Before anything else at this moment.
  void advance(const Moment& now);
  void played(const Moment& now);
  void skipped(const Moment& now);
  void told_to_retry(const Moment& now, Duration after);
  void changed(const Moment& now, Change change);

 private:
  void gave_sign(const Moment& now, Duration retry_after = {});

  Duration last_sign_;  // Moved forward by pauses.
  Duration retry_after_{};
  std::optional<Duration> paused_at_;
  bool has_played_ = false;
  bool reported_ = false;
};

}  // namespace mixcast::lab
