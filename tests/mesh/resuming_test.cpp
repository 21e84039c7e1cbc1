// Where a viewer that has been playing goes on, after a cut, a pause or a hiccup.
#include <gtest/gtest.h>

#include "base/random.h"
#include "tests/mesh/screen.h"

namespace mixcast {
namespace {

// It has played up to segment 99, and then decodes nothing for 3 s.
void lose_the_stream(Screen& screen, bool trackers_answer) {
  screen.deliver(25, 100);
  screen.run_until(4200ms);
  screen.trackers_answer = trackers_answer;
  screen.run_until(7200ms);
  screen.trackers_answer = true;
  screen.run_until(7300ms);
  screen.advertise();
}

TEST(Joiner, BackFromACutGoesOnWithWhatWasBornSince) {
  Screen screen;
  lose_the_stream(screen, false);
  EXPECT_GT(screen.joiner.first_wanted(), 160);
  EXPECT_LE(screen.joiner.first_wanted(), 175);
  screen.deliver(screen.joiner.first_wanted(), 300);
  screen.run_until(12s);
  EXPECT_LT(screen.ages.at(180), 1s);
}

// No later segment will come to go on with.
TEST(Joiner, PausedAfterTheEndPlaysWhatIsLeft) {
  Screen screen{5s};
  screen.deliver(25, 1500);
  screen.deliver_end(1500);
  screen.run_until(61s);
  screen.time += 1500ms;
  screen.run_until(66s);
  for (SegmentId id = 1440; id < 1500; ++id) ASSERT_TRUE(screen.ages.contains(id)) << id;
  EXPECT_LT(screen.oldest_allowed, 6s);
  EXPECT_TRUE(screen.playback.ended());
}

TEST(Joiner, ThatOnlyLostItsSuppliersSkipsNothing) {
  Screen screen;
  lose_the_stream(screen, true);
  screen.deliver(screen.joiner.first_wanted(), 300);
  screen.run_until(16s);
  EXPECT_EQ(screen.ages.size(), 275);
}

TEST(Joiner, AfterALongHiccupSkipsNothingThoughAnAdvertComesFirst) {
  Screen screen;
  screen.deliver(25, 100);
  screen.run_until(4200ms);
  screen.trackers_answer = false;
  screen.run_until(5700ms);
  screen.advertise();
  screen.deliver(100, 300);
  screen.run_until(16s);
  EXPECT_EQ(screen.ages.size(), 275);
}

// The last of 99 segments has been played, and nothing is heard for so long. Then all that it has missed
// comes. A datagram that was held up was sent `after` the silence began.
std::size_t played_after_silence(Duration silence, bool held_up, Duration after = {}) {
  Screen screen;
  screen.deliver(25, 100);
  screen.run_until(4200ms);
  screen.trackers_answer = false;
  screen.run_until(4200ms + silence);
  screen.trackers_answer = true;
  if (held_up) screen.joiner.note_datagram(screen.now(), silence - after);
  screen.run_until(screen.time + 800ms);
  screen.deliver(100, 400);
  screen.run_until(22s);
  return screen.ages.size();
}

TEST(Joiner, TellsAHiccupFromACutByADatagramThatWasHeldUp) {
  EXPECT_EQ(played_after_silence(1800ms, true), 375);
  EXPECT_EQ(played_after_silence(2800ms, true), 375);
  EXPECT_LT(played_after_silence(1800ms, false), 375);
}

// A few datagrams get through between the two, and are no sign of the stream.
TEST(Joiner, TakesTwoHiccupsInARowForOne) {
  Screen screen;
  screen.deliver(25, 100);
  screen.run_until(4200ms);
  screen.trackers_answer = false;
  for (const Duration hiccup : {900ms, 1400ms}) {
    screen.run_until(screen.time + hiccup + 100ms);
    screen.joiner.note_datagram(screen.now(), hiccup);
  }
  screen.trackers_answer = true;
  screen.run_until(screen.time + 800ms);
  screen.deliver(100, 400);
  screen.run_until(22s);
  EXPECT_EQ(screen.ages.size(), 375);
}

TEST(Joiner, DoesNotTakeALongCutForAHiccupBecauseOneEndedIt) {
  EXPECT_EQ(played_after_silence(3500ms, true), played_after_silence(3500ms, false));
  EXPECT_EQ(played_after_silence(3500ms, true, 2500ms), played_after_silence(3500ms, false));
  EXPECT_EQ(played_after_silence(2500ms, true, 1500ms), played_after_silence(2500ms, false));
}

TEST(Joiner, TakesNoWordOfThoseWhoAreCutOffWithItForTheEndOfTheCut) {
  Screen screen;
  screen.deliver(25, 100);
  screen.run_until(4200ms);
  screen.trackers_answer = false;
  screen.run_until(6200ms);
  screen.neighbor.holdings = {.newest = 102, .bits = ~std::uint64_t{0}};
  screen.neighbor.offer.lanes[0].age = 100ms;
  screen.joiner.note_holdings(screen.now(), screen.neighbor);
  screen.run_until(9s);
  screen.advertise();
  EXPECT_GT(screen.joiner.first_wanted(), 200);
}

TEST(Joiner, NorTheirRepairs) {
  Screen screen;
  screen.deliver(25, 100);
  screen.run_until(4200ms);
  screen.trackers_answer = false;
  screen.deliver(100, 101, 1100ms);
  screen.deliver(102, 103, 2100ms);
  screen.deliver(103, 104, 3100ms);
  screen.deliver(104, 105, 4s);
  screen.run_until(9s);
  screen.advertise();
  EXPECT_GT(screen.joiner.first_wanted(), 200);
}

TEST(Joiner, TakesNoPeakFromWhatACutHasMadeLate) {
  Screen screen;
  screen.deliver(25, 100);
  screen.run_until(4200ms);
  screen.trackers_answer = false;
  screen.run_until(5800ms);
  screen.trackers_answer = true;
  screen.run_until(5900ms);
  screen.deliver(100, 300);
  screen.run_until(10s);
  EXPECT_LT(screen.playback.jitter_buffer().peak(), 1s);
}

TEST(Joiner, AfterASilenceOfTheOriginGoesOnWithItsFirstKeyframe) {
  Screen screen;
  screen.deliver(25, 100);
  screen.run_until(4200ms);
  screen.trackers_answer = false;
  screen.deliver(200, 230, 1100ms);
  screen.deliver(230, 300);
  screen.run_until(14s);
  EXPECT_TRUE(screen.ages.contains(200));
}

TEST(Joiner, WithALongDelayPlaysAllThatItHoldsThroughAHiccup) {
  Screen screen;
  screen.deliver(25, 1000);
  screen.run_until(2s);
  screen.playback.jitter_buffer().note_decoded(screen.now(), 4s);
  screen.run_until(40'200ms);
  screen.trackers_answer = false;
  screen.run_until(41'600ms);
  screen.advertise();
  screen.deliver(1000, 1200);
  screen.run_until(52s);
  EXPECT_TRUE(screen.skips.empty());
}

TEST(Joiner, WithALongDelayDoesNotWaitForWhatACutHasLeftAHoleIn) {
  Screen screen;
  screen.deliver(25, 990);
  screen.deliver(991, 1000);
  screen.run_until(2s);
  screen.playback.jitter_buffer().note_decoded(screen.now(), 4s);
  screen.run_until(40'200ms);
  const Duration delay = screen.playback.delay();
  ASSERT_GT(delay, 2500ms);
  screen.trackers_answer = false;
  screen.run_until(45s);
  screen.trackers_answer = true;
  screen.deliver(1100, 1300);
  screen.run_until(52s);
  for (const auto& [id, age] : screen.ages) EXPECT_TRUE(id < 990 || age <= delay) << id;
}

TEST(Joiner, ThatIsSlowToFindNeighborsAfterACutStillWantsAllThatWasBornSince) {
  Screen screen;
  screen.deliver(25, 100);
  screen.run_until(4200ms);
  screen.trackers_answer = false;
  screen.run_until(10s);
  screen.joiner.note_tracker(screen.now());
  screen.run_until(11'500ms);
  screen.joiner.note_tracker(screen.now());
  screen.advertise();
  EXPECT_LE(screen.joiner.first_wanted(), 250);
}

TEST(Joiner, BackFromAPartitionOrWithNoTrackerAllowsForHavingNoticedLate) {
  for (const bool partition : {true, false}) {
    Screen screen;
    screen.deliver(25, 100);
    screen.run_until(4200ms);
    screen.trackers_answer = false;
    screen.run_until(8s);
    if (partition) screen.joiner.note_datagram(screen.now(), 0ms);
    screen.run_until(11s);
    screen.neighbor.opened = screen.now();
    if (partition) screen.joiner.note_tracker(screen.now());
    screen.advertise();
    EXPECT_LE(screen.joiner.first_wanted(), 250) << partition;
  }
}

TEST(Joiner, WantsAllThatWasBornInAHiccupThatFollowedACut) {
  Screen screen;
  screen.deliver(25, 100);
  screen.run_until(4200ms);
  screen.trackers_answer = false;
  screen.run_until(11s);
  screen.joiner.note_tracker(screen.now(), 1s);
  screen.advertise();
  EXPECT_LE(screen.joiner.first_wanted(), 250);
}

TEST(Joiner, AfterAPauseWantsAllThatWasBornSinceItWoke) {
  Screen screen;
  screen.deliver(25, 100);
  screen.run_until(4200ms);
  screen.trackers_answer = false;
  screen.time = 10s;
  screen.run_until(11s);
  screen.advertise();
  EXPECT_LE(screen.joiner.first_wanted(), 250);
}

TEST(Joiner, AfterAPausePlaysNothingStale) {
  Screen screen;
  screen.deliver(25, 100);
  screen.run_until(4200ms);
  const auto played = screen.ages.size();
  screen.time += 3s;
  screen.run_until(8s);
  EXPECT_EQ(screen.ages.size(), played);
}

TEST(Joiner, AfterAPauseIsNotTakenBackByTheRepairOfAnOldSegment) {
  Screen screen;
  screen.deliver(25, 100);
  screen.run_until(4200ms);
  const auto played = screen.ages.size();
  screen.time += 4s;
  screen.run_until(8300ms);
  screen.deliver(100, 120);
  screen.run_until(9s);
  EXPECT_EQ(screen.ages.size(), played);
}

TEST(Joiner, AfterAPauseHeedsNoAdvertThatHasWaitedInTheSocket) {
  Screen screen;
  screen.deliver(25, 100);
  screen.run_until(4200ms);
  screen.neighbor.status_heard = screen.now() + 500ms;
  screen.neighbor.holdings = {.newest = 112, .bits = ~std::uint64_t{0}};
  screen.neighbor.offer.lanes[0].age = 100ms;
  screen.time += 5s;
  screen.joiner.advance(screen.now());
  screen.joiner.note_holdings(screen.now(), screen.neighbor);
  screen.advertise();
  EXPECT_GT(screen.joiner.first_wanted(), 200);
}

TEST(Joiner, InStepPlaysWhatIsOnTimeAfterAnEarlyFaultThoughSomeIsMissing) {
  Screen screen{1800ms};
  lose_the_stream(screen, false);
  const SegmentId first = screen.joiner.first_wanted();
  screen.deliver(first, first + 2, 1500ms);
  screen.deliver(first + 3, 300, 1500ms);
  screen.run_until(12s);
  EXPECT_EQ(screen.ages.count(first) + screen.ages.count(first + 1), 2);
}

TEST(Joiner, BackFromACutIsNotMisledByANeighborThatIsFarBehind) {
  Screen screen;
  screen.deliver(25, 100);
  screen.run_until(4200ms);
  screen.trackers_answer = false;
  screen.run_until(9s);
  screen.neighbor.holdings = {.newest = 130, .bits = ~std::uint64_t{0}};
  screen.neighbor.offer.lanes[0].age = 100ms;
  screen.joiner.note_holdings(screen.now(), screen.neighbor);
  screen.advertise();
  EXPECT_GT(screen.joiner.first_wanted(), 200);
}

// What is born during a cut never comes. It may wait for one such hole, but not for one after another.
TEST(Joiner, OnAFlappingLinePlaysMostOfWhatItDecodesAndNeverStopsForLong) {
  constexpr Duration kLongestCut = 1500ms;
  constexpr Duration kLongestStop = Playback::kLongestWait + 2 * kLongestCut;
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    for (const auto delay : {std::optional<Duration>{}, std::optional<Duration>{1800ms}}) {
      Random random{seed};
      Screen screen{delay};
      screen.deliver(25, 100);
      screen.run_until(4200ms);
      SegmentId decoded = 75;
      while (screen.time < 60s) {
        screen.trackers_answer = false;
        screen.run_until(screen.time + random.between(300ms, kLongestCut));
        screen.trackers_answer = true;
        const Duration up = random.between(100ms, 1500ms);
        const SegmentId from = (screen.time - 200ms) / 40ms;
        screen.deliver(from, from + up / 40ms);
        decoded += up / 40ms;
        screen.run_until(screen.time + up);
      }
      Duration last = 4s;
      for (const auto& [id, age] : screen.ages) {
        const Duration at = id * 40ms + age;
        EXPECT_LT(at - std::exchange(last, at), kLongestStop) << seed;
      }
      EXPECT_LT(screen.time - last, kLongestStop) << seed;
      screen.run_until(screen.time + kMaxDelay);
      EXPECT_GE(std::ssize(screen.ages), decoded * 3 / 4) << seed;
    }
  }
}

TEST(Joiner, BackFromALongCutFetchesAllSinceItsLastLostRequest) {
  Screen screen;
  screen.deliver(25, 100);
  screen.run_until(4200ms);
  screen.trackers_answer = false;
  screen.run_until(40s);
  screen.joiner.note_tracker(screen.now(), 50ms, screen.now() - 1050ms);
  screen.trackers_answer = true;
  screen.run_until(40'100ms);
  screen.advertise();

  EXPECT_LE(screen.joiner.first_wanted(), 39s / 40ms);
}

}  // namespace
}  // namespace mixcast
