#pragma once

#include <vector>

#include "lab/scenario/options.h"
#include "lab/scenario/scenario.h"

namespace mixcast::lab {

struct SimOptions {
  int threads = 0;                // Zero: as many as the audience keeps busy.
  std::vector<double> dump_at_s;  // When to write viewers-SECONDS.tsv.
};

// Those that this process may run on.
int available_cores();

// `mixcast-lab sim`. Returns its exit code.
Result<int> run_simulation(const Scenario& scenario, const Options& options, const SimOptions& sim);

}  // namespace mixcast::lab
