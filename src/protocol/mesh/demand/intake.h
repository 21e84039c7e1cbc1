#pragma once

#include <utility>

#include "protocol/mesh/neighbors/neighborhood.h"
#include "protocol/mesh/segments/layout.h"

namespace mixcast {

// Counts the media in the coded packets that come, for the trace. tools/account adds that up.
class Intake {
 public:
  void note(const Neighborhood& neighbors, const Neighbor& from, const wire::Coded& packet, bool useful) {
    if (TraceScope::tracer() == nullptr) return;
    const auto bytes = static_cast<int>(shape_of(packet.header).block_bytes);
    const bool is_past = packet.holdup == wire::Holdup::kBacklog;
    Bytes& count = neighbors.is_edge(from.peer) ? edge_ : from.traits.far_end->connects ? tabs_ : others_;
    (!packet.lane ? count.repairs : is_past ? count.past : count.lanes) += bytes;
    if (!useful) count.useless += bytes;
  }

  void trace(Rung rung, std::string_view part) {
    for (const auto& [from, count] : {std::pair{"edge", &edge_}, {"tab", &tabs_}, {"other", &others_}}) {
      const Bytes bytes = std::exchange(*count, {});
      if (bytes.lanes + bytes.repairs + bytes.past == 0) continue;
      MIXCAST_TRACE("swarm.intake", {"rung", rung}, {"part", part}, {"from", from}, {"lanes", bytes.lanes},
                    {"repairs", bytes.repairs}, {"past", bytes.past}, {"useless", bytes.useless});
    }
  }

 private:
  struct Bytes {
    int lanes = 0;
    int repairs = 0;
    int past = 0;     // A new subscription's.
    int useless = 0;  // Of all three.
  };

  Bytes edge_;
  Bytes tabs_;
  Bytes others_;
};

}  // namespace mixcast
