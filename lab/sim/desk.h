#pragma once

#include <string>
#include <vector>

#include "base/node.h"
#include "lab/sim/post.h"
#include "lab/sim/process.h"

namespace mixcast::lab {

// What one thread works with.
struct alignas(64) Desk {
  World& world;
  const Launcher& launch;
  Post& post;
  int thread;
  Duration least_flight;
  Tally& tally;
  std::array<std::uint8_t, kMaxDatagram> buffer{};
  std::int64_t packets = 0;

  // Seen to between rounds.
  Crate for_routers{};
  std::vector<HostId> exited{};
  std::string failure{};
};

}  // namespace mixcast::lab
