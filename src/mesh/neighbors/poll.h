#pragma once

#include <span>

#include "mesh/neighbors/neighbor.h"

// What a host concludes from its neighbors' statuses. Any of them may lie, so each has one vote.
namespace mixcast {

// The lower median of the stream rates that they offer. Those that know none vote for zero.
[[nodiscard]] Rate polled_rate(std::span<const Neighbor* const> neighbors);

// For how much longer over a fifth of them, and at least three, will be wary of poison. A majority would be
// too many: poison that reaches less than half of the audience would go on finding new victims.
[[nodiscard]] Duration polled_alarm(std::span<const Neighbor* const> neighbors);

}  // namespace mixcast
