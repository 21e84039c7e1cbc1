#include <gtest/gtest.h>

#include "lab/stand_in_crypto.h"
#include "mesh/supply/exchange.h"

namespace mixcast {
namespace {

// A joiner's backlog may be older than the event's delay. Dropped, it would be fetched and decoded again.
TEST(Store, KeepsASegmentForAsLongAsItsPacketsAreTaken) {
  const Instant born{1h};
  const Channel channel{lab::stand_in_crypto(), {}, true};
  Exchange host{channel, {.max_links = 8}, {}};
  host.store.add(born, channel, {.id = 10, .size = 9000}, born);
  host.tick(born + kMaxDelay + 350ms);
  EXPECT_NE(host.store.find(10), nullptr);
  host.tick(born + 6s);
  EXPECT_EQ(host.store.find(10), nullptr);
}

}  // namespace
}  // namespace mixcast
