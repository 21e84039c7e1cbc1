#pragma once

#include "protocol/mesh/swarm.h"

namespace mixcast {

// What one of a viewer's swarms may have of its uplink and its receivers' seats.
struct Stake {
  Swarm* swarm = nullptr;
  double claim = 0;   // The part that it gets even if the others must give it up.
  bool grows = true;  // It takes new receivers.
};

// Each swarm may book whatever the others do not use, so no upload is idle because it is kept for one rung,
// and nobody is evicted before its place is wanted. `receivers` is the number of hosts that all may serve
// together.
void share_uplink(std::span<const Stake> stakes, int receivers);

}  // namespace mixcast
