#pragma once

#include "protocol/mesh/demand/situation.h"
#include "protocol/mesh/demand/subscription.h"

namespace mixcast {

// The segment at which a new standing order begins: ahead of the stream when a lane changes hands, at the
// hole after a break, and at the live edge for a viewer that holds nothing recent.
[[nodiscard]] SegmentId start_point(Instant now, const Neighborhood& neighbors, const Store& store,
                                    const Neighbor& supplier, wire::Lane lane,
                                    const Subscription& subscription, const Situation& situation);

}  // namespace mixcast
