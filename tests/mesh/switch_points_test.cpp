#include "protocol/mesh/ladder/switch_points.h"

#include <gtest/gtest.h>

#include "lab/stand_in_crypto.h"

namespace mixcast {
namespace {

class EndOfRung : public ::testing::Test {
 protected:
  static Instant birth(SegmentId id) { return Instant{1h} + id * 33ms; }
  void hold(SegmentId first, SegmentId last, bool keyframe = false) {
    for (SegmentId id = first; id <= last; ++id)
      store.add(birth(id), channel, {.id = id, .size = 3000, .keyframe = keyframe}, birth(id));
  }

  Channel channel{lab::stand_in_crypto(), {}, true};
  Store store;
};

TEST_F(EndOfRung, IsNearTheSwitchPointThoughNoPacketOfItHasCome) {
  hold(1, 20);
  hold(40, 45);
  EXPECT_EQ(end_of_rung(store, birth(30)), 33);

  hold(30, 30, true);
  EXPECT_EQ(end_of_rung(store, birth(30)), 30);
}

TEST_F(EndOfRung, MovesOnIfTheSwitchPointIsLaterThanExpected) {
  hold(1, 40);
  EXPECT_EQ(end_of_rung(store, birth(30)), 43);
}

}  // namespace
}  // namespace mixcast
