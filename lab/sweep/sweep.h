#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace mixcast::lab {

struct SweepOptions {
  std::filesystem::path out;
  std::uint64_t seed = 1;  // Of the first scenario. The others count up from it.
  int count = 100;
  int max_viewers = 300;
  std::optional<int> delay_ms;
  int jobs = 1;
  bool edges = false;
  bool no_bad_days = false;

  [[nodiscard]] std::string scenario(std::uint64_t its_seed) const;
};

// `mixcast-lab sweep`: simulates random scenarios, and keeps a folder for each that fails. Each runs as a
// `mixcast-lab sim` of its own, so that a crash is one more failure. Returns the exit code.
int run_sweep(const SweepOptions& options);

}  // namespace mixcast::lab
