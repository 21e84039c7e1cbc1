#pragma once

#include "base/random.h"

namespace mixcast::lab {

// Gilbert's model: a good state that loses nothing, and a bad one that loses all, `burst` packets on average.
class Loss {
 public:
  Loss(double share, double burst)
      : enter_(share < 1 ? share / (burst * (1 - share)) : 1), stay_(share < 1 ? 1 - 1 / burst : 1) {
    // Past this share, good runs of one packet are still too long, and the bursts have to grow.
    if (enter_ > 1) stay_ = 2 - 1 / share;
  }

  [[nodiscard]] bool drops(Random& random) {
    losing_ = random.chance(losing_ ? stay_ : enter_);
    return losing_;
  }

 private:
  double enter_;
  double stay_;
  bool losing_ = false;
};

}  // namespace mixcast::lab
