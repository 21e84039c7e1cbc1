#pragma once

#include <filesystem>

#include "lab/sim/simulation.h"

namespace mixcast::lab {

// A table with one line for each running viewer: what is true of it, beside what it believes.
[[nodiscard]] Result<> dump_viewers(Simulation& simulation, const std::filesystem::path& file);

}  // namespace mixcast::lab
