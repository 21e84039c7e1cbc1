#pragma once

#include "lab/check/moment.h"

namespace mixcast::lab {

// Promise 4: a viewer never goes 4 s of its own clock without playing, skipping or saying when it retries.
// Before it has played, skipping does not count. A browser can say nothing before it has any of its page, so
// if its own line is cut by then, its clock stands still until it first tries again after the cut.
class StallChecker {
 public:
  explicit StallChecker(Duration started) : last_sign_(started) {}

  // Before anything else at this moment.
  void advance(const Moment& now);
  void played(const Moment& now);
  void skipped(const Moment& now);
  void told_to_retry(const Moment& now, Duration after);
  void changed(const Moment& now, Change change);
  void loaded(const Moment& now, PageLoad load);

 private:
  void resume(const Moment& now);
  void gave_sign(const Moment& now, Duration retry_after = {});

  Duration last_sign_;  // Moved forward by pauses.
  Duration retry_after_{};
  std::optional<Duration> paused_at_;
  bool lacks_page_ = false;
  bool cut_off_ = false;
  bool cut_without_page_ = false;  // That is why its clock stands still.
  bool has_played_ = false;
  bool reported_ = false;
};

}  // namespace mixcast::lab
