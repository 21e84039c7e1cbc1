#pragma once

#include <CLI/CLI.hpp>
#include "protocol/mesh/viewer_types.h"

namespace mixcast {

// For a server: --rung, once for each program.
void add_rung_names(CLI::App& command, std::vector<std::string>& names);
// For a viewer: --rung and --max-height.
void add_rung_wish(CLI::App& command, RungWish& wish);

}  // namespace mixcast
