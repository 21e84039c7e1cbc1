#pragma once

#include <memory>

#include "lab/record/record.h"
#include "lab/scenario/options.h"
#include "lab/scenario/scenario.h"

namespace mixcast::lab {

// Runs a scenario as unmodified `mixcast` processes, in real time, and records it. The calling process must
// have no other thread, and stays in the network namespace that this makes.
Result<std::unique_ptr<Record>> run_processes(const Scenario& scenario, const Options& options);

}  // namespace mixcast::lab
