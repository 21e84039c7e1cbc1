#pragma once

#include <span>

#include "protocol/mesh/neighbors/neighbor.h"

// What a host concludes from its neighbors' statuses. Any of them may lie, so each has one vote, and
// the majority decides.
namespace mixcast {

// The lower median of the stream rates that they offer. Those that know none vote for zero.
[[nodiscard]] Rate polled_rate(std::span<const Neighbor* const> neighbors);

// For how much longer most of them, or two fifths of those that have delivered, will be wary of poison. It
// takes at least three. Those who hear an alarm pass it on, so with a lower quorum a tenth of the audience
// convinces everybody.
[[nodiscard]] Duration polled_alarm(std::span<const Neighbor* const> neighbors);

// Whether a quarter of them, and at least three, say that they have met a cheat themselves.
[[nodiscard]] bool polled_cheats(std::span<const Neighbor* const> neighbors);

// How many have no picture, though they have been our neighbors for longer than a joiner should wait.
[[nodiscard]] int count_starving(Instant now, std::span<const Neighbor* const> neighbors);

}  // namespace mixcast
