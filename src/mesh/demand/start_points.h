#pragma once

#include "mesh/demand/situation.h"
#include "mesh/demand/subscription.h"
#include "mesh/supply/exchange.h"

namespace mixcast {

// Chooses the segment at which a new standing order begins: ahead of the stream when a lane changes hands, at
// the hole after a break, and at a keyframe for a joiner.
class StartPoints {
 public:
  explicit StartPoints(const Exchange& exchange) : exchange_(exchange) {}

  [[nodiscard]] SegmentId choose(Instant now, const Neighbor& supplier, wire::Lane lane,
                                 const Subscription& subscription, const Situation& situation);

 private:
  [[nodiscard]] std::optional<SegmentId> first_owed(Instant now, wire::Lane lane,
                                                    const Situation& situation) const;

  const Exchange& exchange_;
  // Where the first lane began after a join or a fault, so that the others can begin there too.
  SegmentId start_ = 0;
  Instant start_until_ = kLongAgo;
};

// Where a viewer that holds nothing recent should begin, going by one neighbor's holdings.
[[nodiscard]] SegmentId join_point(const Neighbor& neighbor, const Store& store, const Situation& situation);

}  // namespace mixcast
