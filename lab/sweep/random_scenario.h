#pragma once

#include <cstdint>
#include <string>

#include "lab/sweep/bad_day.h"

namespace mixcast::lab {

inline constexpr double kSufficientSupply = 1.5;
// What the narrowest line of scenarios/corners.toml has.
inline constexpr double kSufficientDownlink = 1.25;

// The TOML of a scenario with a random size, stream, links, NATs and faults, in which least_supply() and
// least_downlink() are sufficient.
std::string random_scenario(std::uint64_t seed, int max_viewers);
// The same with edges that fail too, and mostly with a ladder. What the viewers' upload lacks for the lowest
// rung, the edges have, also without one of them and those of a region that is cut off.
std::string random_edge_scenario(std::uint64_t seed, int max_viewers, const BadDay& day = {});

}  // namespace mixcast::lab
