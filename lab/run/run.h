#pragma once

#include "lab/scenario/options.h"
#include "lab/scenario/scenario.h"

namespace mixcast::lab {

// Runs a scenario as unmodified `mixcast` processes, in real time, and returns the exit code. The calling
// process must have no other thread, and stays in the network namespace that this makes.
Result<int> run_processes(const Scenario& scenario, const Options& options);

}  // namespace mixcast::lab
