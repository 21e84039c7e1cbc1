#pragma once

#include "base/token_bucket.h"
#include "protocol/mesh/neighbors/neighborhood.h"
#include "protocol/mesh/segments/store.h"

namespace mixcast {

// Gets a segment that only the origin holds into the mesh, as BitTorrent's *super-seeding* does.
//
// When roots fail, what was pushed to them reaches nobody, and hundreds ask the origin for it at once. Served
// in turn, they all get a little of the oldest, and most of the hole stays at the origin for seconds. So each
// such *rare* segment goes to one asker, whole and at once, and the others are left to get it from there.
// If that one does not pass it on, the next turn is for whoever has had the fewest.
class Seeder {
 public:
  Seeder(const Neighborhood& neighbors, const Store& store) : neighbors_(neighbors), store_(store) {}

  // `lag`: for how long live packets wait. A segment that is merely queued is not rare.
  void tick(Instant now, Duration lag);
  // Whether some rare segment has yet to be asked for.
  [[nodiscard]] bool seeking() const { return seeking_; }
  // Whether the lanes should have brought it by now.
  [[nodiscard]] bool overdue(Instant now, const HeldSegment& segment) const;
  // Whether this order, which takes so much of the uplink's time, is the one to be served.
  [[nodiscard]] bool take(Instant now, const Neighbor& asker, const HeldSegment& segment, int packets,
                          Duration time);

 private:
  using Turns = std::pair<std::ptrdiff_t, std::ptrdiff_t>;  // At one segment: of a site, and of one link.
  struct Seed {
    SegmentId segment = 0;
    NeighborId taker;
    Address site;
    Instant until;  // By then it has said that it holds the segment, or another gets a turn.
    int packets = 0;
    std::optional<Turns> rival;  // The fewest of any who asked during this turn.
  };

  [[nodiscard]] bool rare(SegmentId id) const;
  [[nodiscard]] Seed* last_seed(SegmentId id);
  [[nodiscard]] Turns turns_of(const Neighbor& asker, SegmentId id) const;

  const Neighborhood& neighbors_;
  const Store& store_;
  std::vector<Seed> seeds_;
  TokenBucket budget_;
  Instant ticked_;
  Duration lag_{};
  SegmentId spread_ = 0;  // All before this one have been seen at a neighbor.
  bool seeking_ = false;
};

}  // namespace mixcast
