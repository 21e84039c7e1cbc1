#pragma once

#include <span>

#include "mesh/neighbors/neighbor.h"

// What a host concludes from its neighbors' statuses. Any of them may lie, so each has one vote, and
// the majority decides.
namespace mixcast {

// The lower median of the stream rates that they offer. Those that know none vote for zero.
[[nodiscard]] Rate polled_rate(std::span<const Neighbor* const> neighbors);

// For how much longer most of them, and at least three, will be wary of poison. Those who hear an alarm
// pass it on, so with any quorum up to a third, liars who are a tenth of the audience convince everybody.
[[nodiscard]] Duration polled_alarm(std::span<const Neighbor* const> neighbors);

}  // namespace mixcast
