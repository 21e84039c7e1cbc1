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

// Two events show a slate that is encoded alike. The parameter's bits vary the muxer, the sound and the
// break.
class TwoSlates : public Kept, public ::testing::WithParamInterface<int> {
 protected:
  [[nodiscard]] std::vector<Cut> take(TakeId id, int frames, Duration lag) const {
    std::vector<Cut> cuts = slate.cuts(0, slate.starts[frames], lag);
    for (TakeOffset next{id}; Cut & cut : cuts) cut.source = std::exchange(next, next.plus(cut.size));
    return cuts;
  }
  void hold(std::uint32_t event, int first_frame, int frames, bool has_standby) {
    const std::vector<Cut> cuts = take(TakeId{event}, frames, first_frame * kFrameTime);
    std::vector<Segment> run = numbered(cuts, event, last);
    run.front().joint = event == 1 ? Joint::kUnsaid : Joint::kFollowsEnd;
    for (std::size_t i = 0; i < run.size(); ++i) {
      run[i].run = {run.front().id, event, with_number({event}, event)};
      run[i].source = cuts[i].source;
    }
    ASSERT_TRUE(Archive::open(folder, disk)->commit(run));
    last = run.back().id;
    end_at(first_frame + frames + 1);
    start(false);
    for (const Cut& cut : take(TakeId{10 + event}, has_standby ? frames : 0, first_frame * kFrameTime + 30ms))
      keeper->add_cut(cut);
    sweep();
  }
  static bool has(int bit) { return (GetParam() >> bit & 1) != 0; }

  Footage slate = film({.still = true, .silent = has(0), .remuxed = has(1)}, 300);
};
INSTANTIATE_TEST_SUITE_P(Kinds, TwoSlates, ::testing::Range(0, 32));

TEST_P(TwoSlates, EachEventExportsItsOwn) {
  const int frames = has(2) ? 30 : 150;
  hold(1, 0, frames, has(3));
  hold(2, frames + 10, 300, has(4));
  EXPECT_TRUE(exports(slate.frames(0, frames), {.event = "1"}));
  EXPECT_TRUE(exports(slate.stream, {.event = "2"}));
  // Nothing proves a standby's version of a slate, but that is no doubt about the other event.
  EXPECT_TRUE(has(3) || holes({.event = "1"}).empty());
  EXPECT_TRUE(has(4) || holes({.event = "2"}).empty());
}

}  // namespace
}  // namespace mixcast::testing
