#include "edge/http/stream_backlogs.h"

#include <gtest/gtest.h>

namespace mixcast::stream {
namespace {

using Need = Backlogs::Need;

// A megabyte a second, of which the live streams take half.
class StreamBacklogs : public testing::Test {
 protected:
  StreamBacklogs() { backlogs_.set_paces(now_, {Rate::kbps(8000), Rate::kbps(6000), Rate::kbps(4000)}); }

  Instant now_;
  Backlogs backlogs_;
};

TEST_F(StreamBacklogs, ThoseWhoReturnGoFirstAndThoseBesideAMeshLast) {
  backlogs_.add(now_, 1, Need::kBesideMesh, 1000);
  backlogs_.add(now_, 2, Need::kFirstPicture, 1000);
  backlogs_.add(now_, 3, Need::kFirstPicture, 1000);
  backlogs_.add(now_, 4, Need::kToGoOn, 1000);

  for (const Backlogs::Id id : {4, 2, 3, 1}) {
    EXPECT_EQ(backlogs_.next(now_), id);
    backlogs_.remove(id);
  }
}

TEST_F(StreamBacklogs, NobodyPassesOneThatHasBegun) {
  backlogs_.add(now_, 1, Need::kFirstPicture, 251'000);
  backlogs_.note_sent(now_, 1, 1000);

  EXPECT_GE(backlogs_.wait(now_, Need::kToGoOn), 500ms);
  backlogs_.add(now_, 2, Need::kToGoOn, 1000);
  EXPECT_EQ(backlogs_.next(now_), 1);
}

TEST_F(StreamBacklogs, AJoinerHasItsTurnThoughOthersNeverStopReturning) {
  const Instant admitted = now_;
  backlogs_.add(now_, 1, Need::kToGoOn, 100'000);
  backlogs_.add(now_, 0, Need::kFirstPicture, 100'000);

  for (Backlogs::Id id = 2; backlogs_.next(now_) != 0; ++id, now_ += 200ms) {
    ASSERT_LE(now_ - admitted,
              Backlogs::longest_wait(Need::kFirstPicture) + Backlogs::longest_wait(Need::kToGoOn));
    backlogs_.add(now_, id, Need::kToGoOn, 100'000);
    backlogs_.remove(backlogs_.next(now_).value_or(0));
  }
}

TEST_F(StreamBacklogs, WaitUntilTheLineHasSentWhatItWasHanded) {
  backlogs_.note_sent(now_, 7, 600'000);
  backlogs_.add(now_, 1, Need::kToGoOn, 1000);

  EXPECT_EQ(backlogs_.next(now_ + 450ms), std::nullopt);
  EXPECT_EQ(backlogs_.next(now_ + 550ms), 1);
}

TEST_F(StreamBacklogs, LiveVideoWaitsForTheLineTooButGoesBeforeThem) {
  backlogs_.note_sent(now_, 7, 600'000);
  backlogs_.add(now_, 1, Need::kToGoOn, 1000);

  EXPECT_FALSE(backlogs_.has_time_for_live(now_ + 450ms));
  EXPECT_TRUE(backlogs_.has_time_for_live(now_ + 490ms));
  EXPECT_EQ(backlogs_.next(now_ + 490ms), std::nullopt);
}

TEST_F(StreamBacklogs, ANewOneWaitsOnlyForThoseAheadOfIt) {
  backlogs_.add(now_, 1, Need::kFirstPicture, 250'000);
  backlogs_.add(now_, 2, Need::kBesideMesh, 250'000);

  EXPECT_EQ(backlogs_.wait(now_, Need::kToGoOn), 0ms);
  EXPECT_EQ(backlogs_.wait(now_, Need::kFirstPicture), 500ms);
  EXPECT_EQ(backlogs_.wait(now_, Need::kBesideMesh), 2s);
}

}  // namespace
}  // namespace mixcast::stream
