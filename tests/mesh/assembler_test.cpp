#include "mesh/assembler.h"

#include <gmock/gmock.h>

#include "lab/stand_in_crypto.h"

namespace mixcast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr PeerId kHonest{1};
constexpr PeerId kPolluter{2};
constexpr PeerId kOther{3};

class Assembling : public testing::Test {
 protected:
  enum Kind { kMix, kClaimed, kSealed };

  // Three blocks.
  static wire::SegmentHeader header(SegmentId id, int born_ms = 1000) {
    return {.id = id, .size = 3000, .born_ms = static_cast<std::uint16_t>(born_ms)};
  }

  Assembler::Outcome push(PeerId sender, Kind kind, const wire::SegmentHeader& header, bool spoiled = false,
                          bool passed_on = false) {
    const Segment segment{.id = header.id, .size = header.size, .media = Bytes(header.size, 7)};
    Bytes row(shape_of(header).row_bytes());
    Body::sign(channel_, key_, header, segment, {}).source().mix(random_, row);
    wire::Coded packet{.header = header, .lane = 0, .verified = kind == kClaimed, .row = row};
    const Signature seal = seal_of(channel_.crypto, key_, packet);
    if (kind == kSealed) packet.seal = seal;
    if (spoiled) row.back() ^= 1;
    return assembler_.take(now_, packet, {.born = now_, .sender = sender, .passed_on = passed_on});
  }

  bool completes(PeerId sender, Kind kind, const wire::SegmentHeader& header, int packets = 3) {
    for (int i = 1; i < packets; ++i) push(sender, kind, header);
    return push(sender, kind, header).verified;
  }

  const Instant now_{1h};
  const EventKey key_ = lab::stand_in_crypto().event_key({});
  const Channel channel_{lab::stand_in_crypto(), key_.channel};
  Random random_{1};
  Store store_;
  Assembler assembler_{channel_, store_};
};

TEST_F(Assembling, ABadMixRaisesTheAlarmAndConvictsNobody) {
  push(kHonest, kMix, header(10), true);

  EXPECT_FALSE(completes(kOther, kClaimed, header(10), 2));
  EXPECT_TRUE(assembler_.alarm().on(now_));
  EXPECT_EQ(push(kHonest, kMix, header(10)).segment, nullptr);
  EXPECT_TRUE(completes(kOther, kClaimed, header(10)));
  EXPECT_THAT(assembler_.take_convicted(), IsEmpty());
}

TEST_F(Assembling, OfTwoWhoClaimTheTruthConvictsTheLiar) {
  push(kPolluter, kClaimed, header(10), true);
  EXPECT_FALSE(completes(kHonest, kClaimed, header(10), 2));
  EXPECT_THAT(assembler_.take_convicted(), IsEmpty());

  EXPECT_TRUE(completes(kOther, kClaimed, header(10)));
  EXPECT_THAT(assembler_.take_convicted(), ElementsAre(kPolluter));
}

TEST_F(Assembling, AFalseSealIsNeverPassedOn) {
  push(kHonest, kSealed, header(10));

  EXPECT_EQ(push(kPolluter, kSealed, header(10), true, true).segment, nullptr);
  EXPECT_THAT(assembler_.take_convicted(), ElementsAre(kPolluter));
}

TEST_F(Assembling, AFalseSealThatWasNotCheckedAtOnceCostsOneRow) {
  push(kHonest, kSealed, header(10));
  push(kPolluter, kSealed, header(10), true);

  EXPECT_FALSE(push(kHonest, kSealed, header(10)).verified);
  EXPECT_THAT(assembler_.take_convicted(), ElementsAre(kPolluter));
  EXPECT_TRUE(push(kHonest, kSealed, header(10)).verified);
}

TEST_F(Assembling, AMadeUpNumberGoesWhenTheStreamOvertakesItsBirth) {
  push(kPolluter, kClaimed, header(500, 1000));
  push(kHonest, kMix, header(600, 1000));

  EXPECT_TRUE(completes(kOther, kClaimed, header(11, 1200)));
  EXPECT_EQ(store_.from(0).size(), 1U);
  EXPECT_THAT(assembler_.take_convicted(), ElementsAre(kPolluter));
}

TEST_F(Assembling, MadeUpNumbersLeaveRoomForTrueOnes) {
  for (SegmentId id = 100; id < 2000; ++id) push(kPolluter, kClaimed, header(id));

  EXPECT_LT(store_.from(0).size(), 256U);
  EXPECT_TRUE(completes(kHonest, kSealed, header(10)));
}

TEST(Alarm, DiesOutThoughTwoHostsKeepTellingEachOther) {
  std::array<Alarm, 2> hosts;
  Instant now{1h};
  hosts[0].raise(now);

  for (const Instant end = now + Alarm::kLength; now < end; now += 1s) {
    for (const int i : {0, 1}) hosts[1 - i].hear(now + 500ms, hosts[i].left(now));
    if (now < end - 10s) {
      ASSERT_TRUE(hosts[1].on(now));
    }
  }

  EXPECT_FALSE(hosts[0].on(now) || hosts[1].on(now));
}

}  // namespace
}  // namespace mixcast
