// Match 1's encoder runs on at a server that is cut off, while its partner ends that and records match 2.

#include "tests/recording/kept.h"

namespace mixcast::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class RunOn : public Kept {
 protected:
  void SetUp() override {
    show = film({.remuxed = true}, 400);
    record(take(show, TakeId{1}, 0, 50), 1, 1);
    end_at(49);
    record(take(second, TakeId{2}, 0, 45, 300 * kFrameTime + 10ms), 2, 2);
    end_at(350);
    ASSERT_THAT(holes({.event = "2"}), IsEmpty());
    ASSERT_TRUE(exports(second.stream, {.event = "2"}));
  }

  static std::vector<Cut> take(const Footage& input, TakeId id, int from, int to, Duration lag = {}) {
    std::vector<Cut> cuts = input.cuts(input.starts[from], input.starts[to], lag);
    TakeOffset next = TakeOffset{id}.plus(input.starts[from]);
    for (Cut& cut : cuts) cut.source = std::exchange(next, next.plus(cut.size));
    return cuts;
  }
  // As that term's run, of which so many segments are here already.
  void record(const std::vector<Cut>& cuts, Term of_term, std::uint32_t event, int stored = 0,
              Joint joint = Joint::kFollowsEnd) {
    std::vector<Segment> run = numbered(cuts, of_term, last);
    run.front().joint = event == 1 ? Joint::kUnsaid : joint;
    for (std::size_t i = 0; i < run.size(); ++i) {
      run[i].run = {run.front().id, of_term, with_number({event}, event)};
      run[i].source = cuts[i].source;
    }
    run.erase(run.begin(), run.begin() + stored);
    Archive copies = Archive::open_copies(folder, disk).value();
    copies.end_chunk();
    ASSERT_TRUE(copies.commit(run));
    last = run.back().id;
  }
  void expect_both_matches() const {
    EXPECT_THAT(holes({.event = "1"}), IsEmpty());
    EXPECT_TRUE(exports(show.frames(0, 50), {.event = "1"}));
    EXPECT_THAT(holes({.event = "2"}), IsEmpty());
    EXPECT_TRUE(exports(second.stream, {.event = "2"}));
  }

  Footage second = film({.encoder = 2, .silent = true, .remuxed = true}, 45);
};

TEST_F(RunOn, WhatACutOffPrimaryStoredLeavesTheNextMatchAsItWas) {
  record(take(show, TakeId{1}, 0, 400), 1, 1, 50);
  expect_both_matches();
}

TEST_F(RunOn, WhatACutOffStandbySpooledLeavesTheNextMatchAsItWas) {
  start(false);
  for (const Cut& cut : take(show, TakeId{3}, 0, 400)) keeper->add_cut(cut);
  sweep();
  expect_both_matches();
}

TEST_F(RunOn, ItDoesNotOpenAMatchThatWasBegunBeforeItsEncoderCame) {
  ASSERT_TRUE(
      write_note(folder, NoteKind::kOpened, (kShowBegins + 100 * kFrameTime).time_since_epoch() / 1ms));
  start(false);
  for (const Cut& cut : take(show, TakeId{3}, 0, 400)) keeper->add_cut(cut);
  sweep();
  expect_both_matches();
}

TEST_F(RunOn, AGapInTheNextMatchIsAHoleAndIsNotFilledFromIt) {
  const Footage third = film({.encoder = 3, .silent = true, .remuxed = true}, 200);
  show = film({.remuxed = true}, 700);
  record(take(third, TakeId{4}, 0, 2 * kGop, 400 * kFrameTime), 4, 3);
  record(take(third, TakeId{5}, 5 * kGop, 7 * kGop, 400 * kFrameTime), 6, 3, 0, Joint::kLoose);
  end_at(690);
  const Excerpt match{.event = "3"};
  ASSERT_THAT(holes(match), IsEmpty());
  const std::size_t clips = Recording::open(folder, match)->clips().size();
  record(take(show, TakeId{1}, 0, 700), 1, 1, 50);
  EXPECT_THAT(holes(match), ElementsAre(HasSubstr("frames may be missing")));
  EXPECT_EQ(Recording::open(folder, match)->clips().size(), clips);
}

}  // namespace
}  // namespace mixcast::testing
