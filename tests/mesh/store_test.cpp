#include <gtest/gtest.h>

#include "lab/stand_in_crypto.h"
#include "mesh/segments/store.h"

namespace mixcast {
namespace {

// A joiner's backlog may be older than the event's delay. Dropped, it would be fetched and decoded again.
TEST(Store, KeepsASegmentForAsLongAsItsPacketsAreTaken) {
  const Instant born{1h};
  const Channel channel{lab::stand_in_crypto(), {}, true};
  Store store;
  store.add(born, channel, {.id = 10, .size = 9000}, born);
  store.drop_expired(born + kMaxDelay + 350ms);
  EXPECT_NE(store.find(10), nullptr);
  store.drop_expired(born + 6s);
  EXPECT_EQ(store.find(10), nullptr);
}

}  // namespace
}  // namespace mixcast
