#pragma once

#include "lab/scenario/scenario.h"

namespace mixcast::lab {

// The lowest that reachable honest upload ever gets, as a multiple of what the running viewers need.
// It rehearses the timeline, taking ranked victims to be those with the strongest uplinks, and again taking
// those without NAT first: where others depend on them, they are the ones that upload most.
double least_supply(const Scenario& scenario);

}  // namespace mixcast::lab
