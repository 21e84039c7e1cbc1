#pragma once

#include <memory>
#include <string_view>

#include "base/segment.h"

namespace mixcast::lab {

class Policy;
class Swarm;

// A rival way to spread the stream. journal/strategies.md has the tuning behind these numbers.
struct Strategy {
  std::string_view name;
  std::unique_ptr<Policy> (*make_policy)(Swarm&) = nullptr;
  Duration gather{};  // Frames join a segment until it spans this long.
  std::size_t most_bytes = kMaxSegmentBytes;
  int seeds = 0;  // The origin's neighbors, for each 10 Mbit/s of its uplink.
};

// Null for "mixcast".
[[nodiscard]] const Strategy* find_rival(std::string_view name);

}  // namespace mixcast::lab
