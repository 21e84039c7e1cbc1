#pragma once

#include "origin/join/order.h"
#include "origin/join/overruns.h"

namespace mixcast::joiner {

// The moments that an export shows.
//
// Where two scenes ran at the same time, as with two encoders, it follows the elected one, and changes to the
// other only at a keyframe. Every change of take that no proved tie or certain order covers is a guess.
struct Sequence {
  std::vector<const Moment*> moments;
  std::vector<Guess> guesses;
};

[[nodiscard]] Sequence sequence_of(Order& order, const Borders& borders);

}  // namespace mixcast::joiner
