// A short clip is shown in a loop, so that each round looks like every other, and a part of it is only kept.

#include "base/random.h"
#include "tests/recording/kept.h"
#include "tests/support/known_issue.h"

namespace mixcast::testing {
namespace {

enum class Stamps { kGoOn, kRemuxed, kBeginAgain };

class Looping : public Kept, public ::testing::WithParamInterface<Stamps> {
 protected:
  static constexpr int kFrames = 750;

  // As a server gets it whose connection counts from `start`.
  static Footage looped(int round, Duration start) {
    const bool remuxed = GetParam() == Stamps::kRemuxed;
    Footage all;
    for (int at = 0; at < kFrames; at += round) {
      const Duration stamp =
          GetParam() == Stamps::kBeginAgain ? 0s : at * kFrameTime + (remuxed ? start : 0s);
      const Footage clip = film({.first_stamp = 1s + stamp, .remuxed = remuxed}, round);
      for (int frame = 0; frame < round; ++frame) all.add(clip.frames(frame, frame + 1));
    }
    return all;
  }

  struct Story {
    int round = 0;
    Duration lag;
    int read_from = 0, read_to = kFrames;
    int gap_from = 0, gap_to = 0;  // What nobody publishes.
    bool same_run = false;         // The origin's input has that gap, and goes on.
    int held = 0;                  // So many frames before the gap come only at its end.
  };

  // As time goes by. Returns what an export must hold.
  Bytes run(const Story& story) {
    std::filesystem::remove_all(folder);
    std::filesystem::create_directory(folder);
    const Footage theirs = looped(story.round, 0s), ours = looped(story.round, 3300ms);
    const auto cuts = [&](int from, int to) { return theirs.cuts(theirs.starts[from], theirs.starts[to]); };
    std::vector<Segment> segments = numbered(cuts(0, story.gap_from), 1);
    std::ranges::copy(numbered(cuts(story.gap_to, kFrames), 2, segments.back().id),
                      std::back_inserter(segments));
    if (story.gap_to < kFrames) segments[story.gap_from].joint = Joint::kLoose;
    if (story.same_run) {
      std::vector<Cut> all = cuts(0, story.gap_from), rest = cuts(story.gap_to, kFrames);
      for (Cut& cut : std::span{all}.last(story.held)) cut.born = rest.front().born;
      all.insert(all.end(), rest.begin(), rest.end());
      segments = numbered(all, 1);
    }
    EXPECT_TRUE(Archive::open(folder, disk)->commit(segments));
    start(false);
    auto next = segments.begin();
    for (int frame = -200, late = static_cast<int>(story.lag / kFrameTime); frame < kFrames + 200; ++frame) {
      const EventTime now = kShowBegins + frame * kFrameTime;
      if (story.read_from <= frame - late && frame - late < story.read_to)
        read(ours, frame - late, frame - late + 1, story.lag);
      for (; next != segments.end() && next->born < now; ++next) keeper->add_stored(*next);
      if (frame % 25 == 0) sweep(Instant{now.time_since_epoch() - Keeper::kPatience});
    }
    return join({theirs.frames(0, story.gap_from), ours.frames(story.gap_from, story.gap_to),
                 theirs.frames(story.gap_to, kFrames)});
  }

  // Only timestamps that go on alike can tell the rounds apart at any skew.
  static Duration draw_lag(Random& random, int round) {
    const Duration most = GetParam() == Stamps::kGoOn ? 6s : round * kFrameTime / 3;
    return random.chance(0.5) ? random.between(-20ms, 20ms) : random.between(-most, most);
  }
};

TEST_P(Looping, WhatOnlyTheStandbyGotIsInTheExportOnce) {
  for (int seed = 0; seed < 50; ++seed) {
    Random random{static_cast<std::uint64_t>(seed)};
    const auto draw = [&](int from, int to) { return from + static_cast<int>(random.below(to - from + 1)); };
    Story story{.round = kGop * draw(1, 7)};
    story.lag = draw_lag(random, story.round);
    story.gap_from = draw(250, 350);
    story.gap_to = random.chance(0.2) ? kFrames : story.gap_from + draw(1, random.chance(0.5) ? 10 : 200);
    if (random.chance(0.5)) story.read_from = story.gap_from / kGop * kGop - kGop * draw(1, 3);
    if (random.chance(0.5)) story.read_to = std::min(story.gap_to + draw(0, 40), kFrames);
    EXPECT_TRUE(exports(run(story))) << seed;
  }
}

TEST_P(Looping, InputThatIsAllPublishedAddsNothing) {
  for (const Duration lag : {-1s, 0s, 1s}) {
    EXPECT_TRUE(exports(run({.round = 100, .lag = lag, .gap_from = kFrames, .gap_to = kFrames})));
  }
}

TEST_P(Looping, InputsThatAreOverHalfARoundApartKeepItsLength) {
  const Bytes whole = run({.round = 75, .lag = -2s, .read_from = 200, .gap_from = 300, .gap_to = kFrames});
  EXPECT_EQ(holes({}).empty(), exports(whole));
  const auto check = [&] { EXPECT_TRUE(exports(whole)); };
  GetParam() == Stamps::kGoOn ? check() : known_issue(check);
}

// The standby has the end alone. A delay within 0.5 s of whole rounds leaves the same bytes as no delay.
TEST_P(Looping, AnExportThatSucceedsIsRightAtAnyDelay) {
  for (int seed = 0; seed < 20; ++seed) {
    Random random{static_cast<std::uint64_t>(seed)};
    const auto draw = [&](int from, int to) { return from + static_cast<int>(random.below(to - from + 1)); };
    Story story{.round = kGop * draw(2, 7), .gap_to = kFrames};
    story.lag = (draw(13, story.round - 13) - story.round * draw(0, 1)) * kFrameTime;
    story.gap_from = random.chance(0.5) ? draw(250, 350) : 350 / story.round * story.round;
    if (random.chance(0.5)) story.read_from = story.gap_from / kGop * kGop - kGop * draw(1, 5);
    const Bytes whole = run(story);
    EXPECT_TRUE(exports(whole) || !holes({}).empty()) << seed;
  }
}

TEST_P(Looping, FramesThatAMuxerHoldsBackDuringAGapDoNotChooseTheRound) {
  EXPECT_TRUE(exports(run({.round = 100, .gap_from = 330, .gap_to = 410, .same_run = true, .held = 3})));
}

TEST_P(Looping, AGapOfJustOverARoundIsFilled) {
  EXPECT_TRUE(exports(run({.round = 100, .gap_from = 330, .gap_to = 445, .same_run = true})));
}

TEST_P(Looping, AGapOfExactlyARoundIsFilled) {
  const Bytes whole = run({.round = 100, .gap_from = 330, .gap_to = 430, .same_run = true});
  EXPECT_TRUE(exports(whole));
}

TEST_P(Looping, AShortTermHidesOnlyItsOwnRoundOfAReplacedOrigin) {
  const Footage input = looped(100, 0s);
  const std::vector<Segment> first = numbered(input.cuts(0, input.starts[450]), 1);
  std::vector<Segment> second = numbered(input.cuts(input.starts[210], input.starts[290]), 2, first[209].id);
  second.front().joint = Joint::kExact;
  ASSERT_TRUE(Archive::open(folder, disk)->commit(first));
  ASSERT_TRUE(Archive::open(folder, disk)->commit(second));
  EXPECT_TRUE(exports(input.frames(0, 450)));
}

INSTANTIATE_TEST_SUITE_P(Stamps, Looping,
                         ::testing::Values(Stamps::kGoOn, Stamps::kRemuxed, Stamps::kBeginAgain));

}  // namespace
}  // namespace mixcast::testing
