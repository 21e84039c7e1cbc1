#pragma once

#include "lab/scenario/scenario.h"

namespace mixcast::lab {

// About the most that simulating it takes.
std::int64_t memory_estimate(const Scenario& scenario, Duration delay);
// What the machine, and this process's control group, can still give.
std::int64_t memory_available();

}  // namespace mixcast::lab
