#pragma once

#include "lab/record/facts.h"
#include "lab/record/traffic.h"
#include "lab/record/violations.h"

namespace mixcast::lab {

// What one thread has learnt about a run. It holds only whole numbers, sums and extremes, so the merged
// result does not depend on which thread saw what.
struct Tally {
  explicit Tally(const RunFacts&) {}

  Traffic traffic;
  Violations violations;
};

}  // namespace mixcast::lab
