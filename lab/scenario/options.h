#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/segment.h"

namespace mixcast::lab {

// What the command line adds to a scenario, in either mode. --viewers and --seed change the scenario itself.
struct Options {
  std::filesystem::path out;
  std::optional<Duration> delay;  // Without one, each viewer chooses its own.
  std::string strategy = "mixcast";
  // Only in the simulator: other keys and choices for the same audience and faults.
  std::uint32_t shuffle = 0;
  bool gullible = false;    // Only in the simulator: no signature is checked.
  std::vector<int> traced;  // Hosts whose decisions go to trace-N.jsonl in `out`.

  [[nodiscard]] std::filesystem::path trace_file(int host) const {
    return out / fmt::format("trace-{}.jsonl", host);
  }
};

}  // namespace mixcast::lab
