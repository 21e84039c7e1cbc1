#pragma once

#include <chrono>

#include "base/units.h"

namespace mixcast::lab {

// One line on stderr: redrawn on a terminal, and printed now and then elsewhere.
class Progress {
 public:
  explicit Progress(Duration duration);
  Progress(const Progress&) = delete;
  ~Progress();

  // Cheap enough to call at any rate.
  void show(Duration at, int audience);

 private:
  Duration duration_;
  bool terminal_;
  std::chrono::steady_clock::time_point began_, shown_;
};

}  // namespace mixcast::lab
