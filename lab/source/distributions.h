#pragma once

#include <cmath>
#include <numbers>

#include "base/random.h"

namespace mixcast::lab {

// With mean 1.
inline double exponential(Random& random) { return -std::log(1 - random.unit()); }

// With mean 1. The normal draw is Box and Muller's.
inline double log_normal(Random& random, double sigma) {
  const double radius = std::sqrt(2 * exponential(random));
  return std::exp(sigma * radius * std::cos(2 * std::numbers::pi * random.unit()) - sigma * sigma / 2);
}

}  // namespace mixcast::lab
