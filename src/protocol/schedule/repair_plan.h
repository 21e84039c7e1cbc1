#pragma once

#include <vector>

#include "base/units.h"
#include "protocol/schedule/assignment.h"

namespace mixcast::schedule {

struct RepairSnapshot {
  struct Deficit {
    int packets = 0;
    Duration time_left{};  // Until the segment is due to play.
  };
  struct Neighbor {
    int room = 0;            // Packets that it has room to push.
    Duration packet_time{};  // How much later each further packet comes.
    int queued = 0;          // Packets of that room that earlier orders have taken.
  };
  struct Option {
    int deficit = 0;
    int neighbor = 0;
    Duration wait{};  // Until the first packet would be here.
  };

  std::vector<Deficit> deficits;
  std::vector<Neighbor> neighbors;
  std::vector<Option> options;
};

// How many packets of which deficit to order from whom, so that they arrive soonest. When there is too little
// room, the nearest deadlines are served first. Nothing is ordered that would come after its deadline.
[[nodiscard]] std::vector<Share> plan_repairs(const RepairSnapshot& snapshot, Solver solve = assign);

}  // namespace mixcast::schedule
