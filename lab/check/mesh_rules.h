#pragma once

#include "lab/check/moment.h"

namespace mixcast::lab {

// Watches one viewer's share in the mesh's four rules, from its statistics once a second. The mesh may take a
// moment to come back to a rule, so only a breach that lasts is counted.
class MeshRules {
 public:
  // `hindered`: it is paused, cut off or throttled, so its line is not what the scenario says.
  void sampled(const Moment& now, const ViewerStats& stats, bool hindered);

 private:
  // Samples in a row.
  int partial_ = 0;
  int overbooked_ = 0;
  int underrated_ = 0;
};

// The seconds, over all lanes, in which viewers have long depended on each other for a lane that no root
// passes on.
[[nodiscard]] std::int64_t rootless_lane_seconds(const Record& record, const Tally& tally);

}  // namespace mixcast::lab
