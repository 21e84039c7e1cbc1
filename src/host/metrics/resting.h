#pragma once

#include "host/metrics/vitals.h"

namespace mixcast {

// Such a server is not healthy, since it can take no viewers, but nobody needs to be alerted.
inline Metric resting(bool rests) {
  return {"resting", "1 between events, and while an edge is drained.", rests};
}

}  // namespace mixcast
