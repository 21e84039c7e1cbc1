#pragma once

#include "base/result.h"
#include "origin/export/lineups.h"

namespace mixcast {

// One rung through a whole recording.
struct RungCourse {
  std::string name;
  std::vector<std::optional<std::size_t>> places;  // By lineup. Nothing where the ladder lacks it.
};

// `wish` is a name, a height such as "720p", or a place such as "r0". Without one it is always the highest.
//
// A name holds wherever the transcoder or a start of the origin has given it. When an encoder changes its
// ladder under the same names, the rung is followed by its height. If no rung has that any more, one that was
// asked for by name or place keeps its place, and one asked for by height is lacking.
[[nodiscard]] Result<RungCourse> follow_rung(std::span<const Lineup> lineups, const std::string& wish);

// As few as have each rung of each lineup once. Their names differ.
[[nodiscard]] std::vector<RungCourse> follow_all_rungs(std::span<const Lineup> lineups);

}  // namespace mixcast
