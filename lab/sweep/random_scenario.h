#pragma once

#include <cstdint>
#include <string>

namespace mixcast::lab {

inline constexpr double kSufficientSupply = 1.5;

// The TOML of a scenario with a random size, stream, links, NATs and faults, in which least_supply() is
// sufficient.
std::string random_scenario(std::uint64_t seed, int max_viewers);

}  // namespace mixcast::lab
