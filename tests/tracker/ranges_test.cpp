// Each term has ranges of segment numbers to itself.

#include <gmock/gmock.h>

#include "origin/lone_term.h"
#include "protocol/tracking/numbering.h"
#include "tests/support/scratch.h"
#include "tests/tracker/harness.h"

namespace mixcast::tracker_test {
namespace {

SegmentId range_at(EventTime time, Term term) { return number_limit(time, term) / kTermSpan; }

TEST(Ranges, AServerThatMissedFailoversNeverEntersTheirRanges) {
  for (Duration later = 0min; later < 100 * 24h; later += 7min) {
    for (Term missed = 1; missed < 48; ++missed)
      ASSERT_NE(range_at(kEpoch + later, 2), range_at(kEpoch, 2 + missed)) << later / 1min << ' ' << missed;
  }
}

TEST(Ranges, ADayLaterEvenTheFirstTermLiesAboveThem) {
  EXPECT_GT(range_at(kEpoch + 25h, 1), range_at(kEpoch, 48));
}

TEST(Ranges, TheLimitRisesWithTheClockAndTheTermAndLeavesRoomForDays) {
  for (EventTime time = kEpoch; time < kEpoch + 60h; time += 1min) {
    const SegmentId limit = number_limit(time, 7);
    ASSERT_GT(limit, number_limit(time - 1ms, 7));
    ASSERT_TRUE(is_new_term(limit, number_limit(time, 8)));
    ASSERT_EQ(limit_reaches(limit, 7), time);
    ASSERT_LE(limit_reaches(limit, 8), time) << "a successor goes on with those numbers";
    ASSERT_FALSE(is_at_end_of_range(limit + 30 * (72h / 1s), 7));
    ASSERT_EQ((limit + 30 * (72h / 1s)) / kTermSpan, limit / kTermSpan);
  }
}

TEST(Ranges, ARunThatHasUsedUpItsRangeFindsAFreshOne) {
  const SegmentId last = (range_at(kEpoch, 3) + 1) * kTermSpan - 1000;
  ASSERT_TRUE(is_at_end_of_range(last, 3));
  const SegmentId next = number_limit(limit_reaches(last, 3), 3);
  EXPECT_GT(next, last);
  EXPECT_FALSE(is_at_end_of_range(next, 3));
}

TEST(LoneStart, WithAKeyThatHasHadPartnersNeitherWaitsNorNumbersLower) {
  for (const Term known_term : {0, 2}) {
    for (const Term term : {2, 3, 70}) {
      for (const Duration age : {Duration{-10min}, Duration{1h}, Duration{27h}, Duration{30h}}) {
        World world;
        const SegmentId last = number_limit(kEpoch - age, term);
        const Host& host = world.add_origin({.last_term = known_term, .last_number = last});
        world.run_for(100ms);
        EXPECT_GT(host.origin->first_segment(), last) << known_term << ' ' << term << ' ' << age / 1min;
      }
    }
  }
}

// The numbers of input that had to wait are later than its births.
TEST(LoneStart, WithoutPartnersWaitsUntilTheClockHasPassedItsNumbers) {
  World world;
  const SegmentId last = number_limit(kEpoch + 5s, 0);
  const Host& host = world.add_origin({.last_stored = kEpoch - 1h, .last_number = last});
  world.run_for(4s);
  EXPECT_FALSE(host.origin->first_segment());
  EXPECT_THAT(host.warnings, ::testing::Contains(::testing::HasSubstr("clocks are behind")));
  world.run_for(2s);
  EXPECT_GT(host.origin->first_segment(), last);
  EXPECT_EQ(host.origin->term(), 0);
}

// It knows term 2 from copies. Its partner has all the even terms.
TEST(Ranges, ALoneOriginThatHasMissed48TermsInADayKeepsOutOfItsPartners) {
  const testing::Scratch scratch;
  const Path data = scratch / "";
  ASSERT_TRUE(store_rank(data, {.rank = 0, .servers = 2}));
  EXPECT_EQ(claim_lone_term(data, {.term = 2, .time = kEpoch}, kEpoch), 2U);
  World world;
  const Host& origin = world.add_origin(
      {.last_term = claim_lone_term(data, {.term = 2, .time = kEpoch - 25h}, kEpoch).value()});
  world.run_for(1s);
  const SegmentId range = origin.origin->first_segment().value() / kTermSpan;
  for (Term term = 1; term < 50; ++term) EXPECT_GT(range, number_limit(kEpoch - 25h, term) / kTermSpan);
  for (Term term = 2; term < 500; term += 2) EXPECT_NE(range, number_limit(kEpoch - 25h, term) / kTermSpan);
}

}  // namespace
}  // namespace mixcast::tracker_test
