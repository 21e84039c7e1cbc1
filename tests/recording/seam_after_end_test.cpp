// A server restarts just after End, and gets what the encoder had queued for it.

#include "tests/recording/kept.h"

namespace mixcast::testing {
namespace {

TEST_F(Kept, AnUnprovedSeamAfterEndFailsOnlyAnExportThatHasIt) {
  const Footage input = film({.remuxed = true}, 600);
  const auto take = [&](TakeId id, int from, int to, Duration lag) {
    std::vector<Cut> cuts = input.cuts(input.starts[from], input.starts[to], lag);
    for (TakeOffset next{id}; Cut & cut : cuts) cut.source = std::exchange(next, next.plus(cut.size));
    return cuts;
  };
  start(false);
  store(take(TakeId{1}, 0, 210, 0s));
  end_at(210);
  for (const Cut& cut : take(TakeId{2}, 175, 600, 3s)) keeper->add_cut(cut);
  sweep();
  EXPECT_THAT(holes({}), ::testing::ElementsAre(::testing::HasSubstr("only the servers' clocks")));
  EXPECT_THAT(holes({.event = "1"}), ::testing::IsEmpty());
  EXPECT_TRUE(exports(input.frames(0, 210), {.event = "1"}));
}

}  // namespace
}  // namespace mixcast::testing
