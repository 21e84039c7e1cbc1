#include "protocol/cdn/policy.h"

#include <gmock/gmock.h>

#include "lab/stand_in_crypto.h"

namespace mixcast::safety {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A viewer plays a stream of 30 segments a second, and has had the first second of it.
class NetPolicy : public testing::Test {
 protected:
  static constexpr SegmentId kFirst = 1000;

  NetPolicy() {
    for (SegmentId id = kFirst; id < kFirst + 30; ++id) verify(id);
  }

  static Instant birth(SegmentId id) { return Instant{1h} + (id - kFirst) * 33ms; }

  void verify(SegmentId id) {
    const wire::SegmentHeader header{.id = id, .size = 188};
    HeldSegment& segment = *store_.add(now_, channel_, header, birth(id));
    segment.set_body(
        Body::sign(channel_, key_, header, {.media = Bytes(188)}, {.stream_rate = Rate::kbps(2500)}));
    store_.note_verified(now_, segment);
  }

  std::vector<std::string> ask_at(Instant now) {
    now_ = now;
    std::vector<std::string> names;
    for (const Policy::Fetch& fetch : policy_.plan(now_, need_)) {
      names.push_back(fetch.object.name());
      open_.push_back(fetch);
    }
    return names;
  }

  void deliver() {
    for (const Policy::Fetch& fetch : std::exchange(open_, {})) {
      for (SegmentId id = fetch.object.first; fetch.object.has(id); ++id) verify(id);
      policy_.handle_answer(now_, fetch.id, 10'000 * fetch.object.count);
    }
  }

  void fail() {
    for (const Policy::Fetch& fetch : std::exchange(open_, {})) policy_.handle_answer(now_, fetch.id, 0);
  }

  const EventKey key_ = lab::stand_in_crypto().event_key({});
  const Channel channel_{lab::stand_in_crypto(), key_.channel};
  Instant now_ = birth(kFirst + 30);
  Store store_;
  Policy policy_{store_};
  Policy::Need need_{.first = kFirst, .playing = true, .delay = 1200ms};
  std::vector<Policy::Fetch> open_;
};

TEST_F(NetPolicy, AHoleIsLeftToTheMeshUntilItIsAboutToBeMissed) {
  for (SegmentId id = 1031; id < 1060; ++id) verify(id);
  EXPECT_THAT(ask_at(birth(1030) + 650ms), IsEmpty());
  EXPECT_THAT(ask_at(birth(1030) + 720ms), ElementsAre("1030"));
  EXPECT_THAT(ask_at(now_ + 100ms), IsEmpty());
  deliver();
  EXPECT_FALSE(policy_.backing(now_).carries);
}

TEST_F(NetPolicy, InStepTheMeshHasAsLongAsTheDelayAllows) {
  need_ = {.first = kFirst, .playing = true, .in_step = true, .delay = 3s};
  EXPECT_THAT(ask_at(birth(1030) + 2400ms), IsEmpty());
  EXPECT_THAT(ask_at(birth(1030) + 2560ms), ElementsAre("1030"));
}

TEST_F(NetPolicy, WithoutTheMeshAllComesInTimeAndInBatchesUntilTheMeshIsBack) {
  int requests = 0;
  while (now_ < birth(1330)) {
    requests += std::ssize(ask_at(now_ + 100ms));
    need_.first = store_.last_in_row(kFirst)->header().id + 1;
    ASSERT_LT(now_ - birth(need_.first), policy_.backing(now_).delay.least);
    deliver();
  }
  EXPECT_LE(requests, 300 / kBatch);
  EXPECT_TRUE(policy_.backing(now_).carries);

  for (SegmentId id = store_.holdings().newest + 1; id < 1500; ++id) verify(id);
  EXPECT_THAT(ask_at(birth(1500)), IsEmpty());
  EXPECT_FALSE(policy_.backing(now_).carries);
}

TEST_F(NetPolicy, AStalledRequestGetsOneMoreBesideIt) {
  for (SegmentId id = 1031; id < 1120; ++id) verify(id);
  EXPECT_THAT(ask_at(birth(1030) + 720ms), ElementsAre("1030"));
  EXPECT_THAT(ask_at(now_ + 500ms), ElementsAre("1030"));
  EXPECT_THAT(ask_at(now_ + 500ms), IsEmpty());
}

TEST_F(NetPolicy, AStalledBatchIsAskedForPieceByPiece) {
  for (const SegmentId id : {1030, 1031}) verify(id);
  for (SegmentId id = 1036; id < 1090; ++id) verify(id);
  EXPECT_THAT(ask_at(birth(1032) + 720ms), ElementsAre("1032-1035"));
  EXPECT_THAT(ask_at(now_ + 500ms), ElementsAre("1032", "1033", "1034", "1035"));
}

TEST_F(NetPolicy, ANetThatAnswersWithOtherSegmentsIsDown) {
  for (SegmentId id = 1031; id < 1090; ++id) verify(id);
  for (int i = 0; i < 3; ++i) {
    ask_at(birth(1030) + 720ms);
    policy_.handle_answer(now_, open_.back().id, 10'000);
  }
  EXPECT_FALSE(policy_.backing(now_).works);
}

TEST_F(NetPolicy, ANetThatIsDownIsNotCountedOnAndIsTriedOnceASecond) {
  for (SegmentId id = 1031; id < 1200; ++id) verify(id);
  int requests = 0;
  for (now_ = birth(1030) + 720ms; now_ < birth(1030) + 3700ms; fail())
    requests += std::ssize(ask_at(now_ + 20ms));
  EXPECT_EQ(requests, 3 + 3);
  EXPECT_FALSE(policy_.backing(now_).works);
  EXPECT_EQ(policy_.backing(now_).delay.most, kMaxDelay);

  ask_at(now_ + 1s);
  deliver();
  EXPECT_TRUE(policy_.backing(now_).works);
}

TEST_F(NetPolicy, WhenNumbersEndOrJumpItAsksForTheStartAndNotForThoseBetween) {
  EXPECT_THAT(ask_at(birth(1030) + 720ms), ElementsAre("1030"));
  fail();
  EXPECT_THAT(ask_at(now_ + 20ms), ElementsAre("start"));
  EXPECT_THAT(ask_at(now_ + 20ms), IsEmpty());
  verify(9000);
  EXPECT_THAT(ask_at(birth(9000) + 500ms), IsEmpty());
}

TEST_F(NetPolicy, OneThatTheCapKeepsOutTakesNothingAndClaimsAWholeStream) {
  need_.closed = true;
  EXPECT_THAT(ask_at(birth(1030) + 2s), IsEmpty());
  EXPECT_FALSE(policy_.backing(now_).works);
  EXPECT_EQ(policy_.backing(now_).claim, store_.stream_rate());
}

TEST(NetNames, HaveOneSpelling) {
  for (const char* name : {"start", "7", "8-11"}) EXPECT_EQ(Object::parse(name).value().name(), name);
  for (const char* name :
       {"", "07", "7-7", "7-10", "8-12", "-4--1", "8-11/", "9223372036854775804-9223372036854775807"})
    EXPECT_FALSE(Object::parse(name)) << name;
}

}  // namespace
}  // namespace mixcast::safety
