#pragma once

#include "lab/sim/process.h"
#include "lab/sim/stuffers.h"

namespace mixcast::lab {

std::unique_ptr<Process> start_origin(World& world, const Tick& now, const Seed& seed);
std::unique_ptr<Process> start_tracker(World& world, HostId host, const Tick& now, const Seed& seed);
std::unique_ptr<Process> start_edge(World& world, HostId host, const Tick& now, const Seed& seed);
std::unique_ptr<Process> start_static_host();
std::unique_ptr<Process> start_viewer(World& world, HostId host, const Tick& now, const Seed& seed);

// The Launcher of the real Origin, Tracker, Shard and Viewer.
inline std::unique_ptr<Process> launch_mixcast(World& world, HostId host, const Tick& now, const Seed& seed) {
  const Role role = world.hosts[host].role;
  if (role == Role::kOrigin) return start_origin(world, now, seed);
  if (role == Role::kEdge) return start_edge(world, host, now, seed);
  if (role == Role::kStaticHost) return start_static_host();
  if (role != Role::kTracker) return start_viewer(world, host, now, seed);
  return with_stuffers(world, world.scenario.stuffers, now, start_tracker(world, host, now, seed));
}

}  // namespace mixcast::lab
