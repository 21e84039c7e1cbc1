#include <gtest/gtest.h>

#include "lab/stand_in_crypto.h"
#include "mesh/supply/exchange.h"
#include "mesh/supply/viewer_policy.h"

namespace mixcast {
namespace {

// After an origin's restart, viewers on slow lines evicted their receivers for the statuses that it caused.
TEST(Supplier, ABurstOfControlTrafficCrowdsPlacesButTakesNoneAway) {
  const auto offer_beside = [](Rate control) {
    constexpr Instant kNow{1h};
    Neighborhood neighbors{lab::stand_in_crypto(), {.max_links = 8}, kViewerSeats, {}};
    Store store;
    ViewerPolicy policy{false};
    const Credits credits{8};
    Supplier supplier{neighbors, store, credits, policy};
    store.hear_pace(Rate::kbps(500), 33ms);
    supplier.tick(kNow, Rate::kbps(700), control);
    wire::Status status;
    supplier.describe(kNow, Neighbor{}, status);
    return status.offer;
  };
  const wire::Offer calm = offer_beside(ControlLoad::kCalm);
  const wire::Offer busy = offer_beside(Rate::kbps(350));

  EXPECT_LT(busy.room, calm.room);
  EXPECT_EQ(busy.urgent_room, calm.urgent_room);
}

}  // namespace
}  // namespace mixcast
