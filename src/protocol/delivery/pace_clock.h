#pragma once

#include <vector>

#include "protocol/delivery/reel.h"

namespace mixcast::delivery {

// A segment holds at most 1 s.
inline constexpr Duration kLongestSilence = 1100ms;

// Dates the segments of all sources by one clock, which never makes the picture jump. Each edge's estimate of
// the event's time improves as it goes, and the viewer has an estimate of its own.
class PaceClock {
 public:
  // `born` is the clip's birth by the event's clock. Until it `is_playing`, a better estimate counts at once.
  Instant date_from_edge(Instant now, const Clip& clip, EventTime born, bool is_playing);
  Instant date_from_mesh(const Clip& clip);
  // Forgets what the mesh can no longer bring.
  void prune(Instant now);

 private:
  struct Birth {
    SegmentId id = 0;
    Instant paced_from;
  };

  std::vector<Birth> births_;  // Of what edges have brought lately.
  Duration offset_{};          // From this clock to the event's.
  Instant dated_ = kLongAgo;
  Duration mesh_skew_{};
};

}  // namespace mixcast::delivery
