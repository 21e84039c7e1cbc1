#pragma once

#include <condition_variable>
#include <mutex>

#include "base/units.h"

namespace mixcast::api {

// Whether a request's client still waits, as the server's thread finds every few milliseconds.
class Presence {
 public:
  void note(bool waits) {
    const std::scoped_lock lock{mutex_};
    ++looks_;
    has_left_ = has_left_ || !waits;
    noted_.notify_all();
  }

  // By a look that is taken after this call begins. The next one that is noted may be older.
  [[nodiscard]] bool still_waits() {
    std::unique_lock lock{mutex_};
    const int fresh = looks_ + 2;
    return noted_.wait_for(lock, 5s, [&] { return has_left_ || looks_ >= fresh; }) && !has_left_;
  }

 private:
  std::mutex mutex_;
  std::condition_variable noted_;
  int looks_ = 0;
  bool has_left_ = false;
};

}  // namespace mixcast::api
