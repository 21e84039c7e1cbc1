#pragma once

#include <cstdint>

namespace mixcast {

// One quality of a ladder, counted from 1 for the highest. Each has a mesh of its own.
using Rung = std::uint8_t;
// What an event with one quality has instead.
inline constexpr Rung kWholeStream = 0;
inline constexpr Rung kTopRung = 1;
inline constexpr Rung kMaxRungs = 7;

}  // namespace mixcast
