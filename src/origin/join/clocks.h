#pragma once

#include "origin/join/log.h"

namespace mixcast::joiner {

// The same moment is looked for among similar births, but a server that was cut off may have gone by a wrong
// clock. This moves its births to where its pictures show them to belong. Returns where they may instead be
// a second showing of the same video. Runs come first, in the order of their numbers.
[[nodiscard]] std::vector<Guess> put_on_one_clock(std::span<Log> logs, Duration longest_break);

}  // namespace mixcast::joiner
