#pragma once

#include "lab/machines/layout.h"
#include "lab/scenario/options.h"

// A scenario across real machines: docs/lab.md tells how.
namespace mixcast::lab {

struct HostOptions {
  Machines machines;
  std::string me;
  std::string channel;
  std::filesystem::path key;  // These two only on the origin's machine.
  std::filesystem::path data;
  std::string shape;  // The device on which to limit uplinks, if any.
};

// `mixcast-lab host`: runs this machine's share of the scenario, and records it in `options.out`.
Result<> record_machine(const Scenario& scenario, const Options& options, HostOptions host);

// `mixcast-lab judge`: checks the records of one run together, and returns the exit code.
Result<int> judge_machines(const Scenario& scenario, const Options& options,
                           const std::vector<std::filesystem::path>& records);

}  // namespace mixcast::lab
