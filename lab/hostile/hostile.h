#pragma once

#include "lab/hostile/behavior.h"
#include "protocol/mesh/viewer_types.h"

// Hostile viewers are the shipped Viewer with a Conduct, so they know the protocol as well as anyone.
namespace mixcast::lab {

// Settles which kind a plain "polluter" is. Other behaviors stay as they are.
[[nodiscard]] Behavior particular(Behavior behavior, Random& random);
// `member` counts the earlier viewers of that behavior.
[[nodiscard]] ViewerConfig behaving(Behavior behavior, int member, Random random, ViewerConfig config);
// After this long the driver starts the viewer again, under a new key at the same address.
[[nodiscard]] std::optional<Duration> lifetime(Behavior behavior);
// Until the neighbors of one life have given it up, so that they are not counted with those of the next.
inline constexpr Duration kBetweenLives = 3s;

}  // namespace mixcast::lab
