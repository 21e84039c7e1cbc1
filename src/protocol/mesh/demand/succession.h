#pragma once

#include "protocol/mesh/demand/lanes.h"
#include "protocol/tracking/client/tracker_client.h"

namespace mixcast {

// Keeps a successor ready for each of the origin's receivers, the *roots* of the lanes.
//
// The auction leaves no room near the top of a tree. So when a root fails, its receivers would find places
// only below leaves, and late. Instead each root names one strong receiver its *standby*. That one keeps its
// uplink free and a link to the origin, and the other receivers keep a link to it. If the root fails, the
// standby takes its place and they all order from the standby: one round trip, and the tree keeps its shape.
// When the origin itself is replaced, the roots fall back on the new one in the same way.
//
// Most of what a failure costs is the time to notice it. While viewers keep little in hand, a root therefore
// *pulses*: it sends something at every tick, and is missed sooner (journal/pulses.md).
class Succession {
 public:
  Succession(Neighborhood& neighbors, const Store& store, const Supplier& supplier,
             const ViewerPolicy& policy, Lanes& lanes, TrackerClient& trackers);

  void handle_standby(Instant now, const Neighbor& from, const wire::Standby& standby);
  void tick(Instant now);

  // The lane in which this viewer stands by.
  [[nodiscard]] std::optional<wire::Lane> duty(Instant now) const;

 private:
  void follow_origin(Instant now);
  [[nodiscard]] const Neighbor* origin_in(wire::Lane lane) const;
  [[nodiscard]] const Neighbor* choose(wire::Lane lane) const;
  [[nodiscard]] bool may_pulse(wire::Lane lane) const;
  void pulse(Instant now, wire::Lane lane, const Neighbor& origin);
  void hand_over(wire::Lane lane, const Neighbor& origin);
  void announce(wire::Lane lane, const Neighbor& standby, const Neighbor& origin);

  Neighborhood& neighbors_;
  const Store& store_;
  const Supplier& supplier_;
  const ViewerPolicy& policy_;
  Lanes& lanes_;
  TrackerClient& trackers_;
  std::optional<NeighborId> standby_;  // Ours, while we are a root.
  PeerId origin_{};
  Instant announced_ = kLongAgo;
  bool pulses_ = false;  // As last announced.
  Instant pulse_until_ = kLongAgo;
};

}  // namespace mixcast
