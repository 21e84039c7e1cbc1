#pragma once

#include "base/units.h"

namespace mixcast {

// One encoder's frame is taken to reach two servers no further apart than this.
inline constexpr Duration kMostSkew = 8s;

// Two origins usually date one moment less differently than this.
inline constexpr Duration kUsualSkew = 100ms;

}  // namespace mixcast
