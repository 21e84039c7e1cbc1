#pragma once

#include "protocol/mesh/swarm.h"

namespace mixcast {

// What one of a viewer's swarms may have of its uplink and its receivers' seats.
struct Stake {
  Swarm* swarm = nullptr;
  double claim = 0;         // The part that it gets even if the others must give it up.
  bool grows = true;        // It takes new receivers.
  int least_suppliers = 0;  // So many seats are kept for those, though it has not found them yet.
};

// Each swarm may book whatever the others do not use, so no upload is idle because it is kept for one rung,
// and nobody is evicted before its place is wanted. Together they may serve as many hosts as their
// suppliers leave seats for. When those become fewer, receivers are asked to move, but none is evicted.
// All together book at most the `usable` part of the uplink.
void share_uplink(std::span<const Stake> stakes, double usable);

}  // namespace mixcast
