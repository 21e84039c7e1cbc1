#include "protocol/mesh/poison/assembler.h"

#include <gmock/gmock.h>

#include "base/term.h"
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

  Body body(const wire::SegmentHeader& header) const {
    const Segment segment{.id = header.id, .size = header.size, .media = Bytes(header.size, 7)};
    return Body::sign(channel_, key_, header, segment, {});
  }

  std::vector<SealedRow> deal(const wire::SegmentHeader& header) const {
    return seal_rows(channel_, key_, header, body(header)).rows;
  }

  Assembler::Outcome push(PeerId sender, const wire::SegmentHeader& header, const SealedRow& sealed) {
    const ByteView payload = ByteView{sealed.row}.subspan(shape_of(header).blocks);
    return assembler_.take(now_, {.header = header, .lane = sealed.lane, .seal = sealed.seal, .row = payload},
                           {.born = now_, .sender = sender, .dated = dated_});
  }

  Assembler::Outcome push(PeerId sender, Kind kind, const wire::SegmentHeader& header, bool spoiled = false) {
    if (kind == kSealed) return push(sender, header, deal(header)[sealed_++ % 3]);
    Bytes row(shape_of(header).row_bytes());
    body(header).source().mix(random_, row);
    if (spoiled) row.back() ^= 1;
    return assembler_.take(now_, {.header = header, .lane = 0, .verified = kind == kClaimed, .row = row},
                           {.born = now_, .sender = sender});
  }

  bool completes(PeerId sender, Kind kind, const wire::SegmentHeader& header, int packets = 3) {
    for (int i = 1; i < packets; ++i) push(sender, kind, header);
    return push(sender, kind, header).verified;
  }

  const Instant now_{1h};
  const EventKey key_ = lab::stand_in_crypto().event_key({});
  const Channel channel_{lab::stand_in_crypto(), key_.channel};
  std::optional<EventTime> dated_;
  Random random_{1};
  int sealed_ = 0;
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

TEST_F(Assembling, ASealedRowWithAnyByteChangedIsTurnedAway) {
  const std::vector<SealedRow> rows = deal(header(10));
  push(kHonest, header(10), rows[0]);

  SealedRow forged = rows[1];
  for (const ByteSpan part : {ByteSpan{forged.seal}.subspan(1), ByteSpan{forged.row}.subspan(3)}) {
    for (std::uint8_t& byte : part) {
      byte ^= 1;
      ASSERT_EQ(push(kPolluter, header(10), forged).segment, nullptr);
      ASSERT_THAT(assembler_.take_convicted(), ElementsAre(kPolluter));
      byte ^= 1;
    }
  }
  EXPECT_FALSE(push(kHonest, header(10), rows[1]).verified);
  EXPECT_TRUE(push(kHonest, header(10), rows[2]).verified);
}

TEST_F(Assembling, ASealHoldsForOneHeaderPositionAndLane) {
  const std::vector<SealedRow> rows = deal(header(10));
  push(kHonest, header(10), rows[0]);
  SealedRow moved{rows[2].lane, rows[1].seal, rows[1].row};

  EXPECT_EQ(push(kPolluter, header(10), moved).segment, nullptr);
  moved.seal.front() = rows[2].seal.front();
  EXPECT_EQ(push(kPolluter, header(10), moved).segment, nullptr);
  EXPECT_EQ(push(kPolluter, header(11), rows[1]).segment, nullptr);
  EXPECT_EQ(push(kPolluter, header(10, 1001), rows[1]).segment, nullptr);
}

// Checking it for every row took a third of a viewer's CPU.
TEST_F(Assembling, ASegmentsSignedRootIsCheckedOnlyOnce) {
  Seals seals = seal_rows(channel_, key_, header(10), body(header(10)));
  HeldSegment& segment = *store_.add(now_, channel_, header(10), now_);

  seals.root.signature[0] = seals.rows[1].seal[1] ^= 1;
  segment.set_signed_root(seals.root);

  EXPECT_TRUE(push(kHonest, header(10), seals.rows[1]).useful);
}

TEST_F(Assembling, SealedSparesStandInForAnyRows) {
  const wire::SegmentHeader large{.id = 10, .size = UINT16_MAX, .spares = 3};
  const std::vector<SealedRow> rows = deal(large);

  for (std::size_t i = 3; i + 1 < rows.size(); ++i) ASSERT_TRUE(push(kHonest, large, rows[i]).useful);
  EXPECT_TRUE(push(kHonest, large, rows.back()).verified);
}

TEST(SmallRows, FitOneOfChromiumsPacketsAtEverySize) {
  constexpr std::size_t kAround = kLinkHeaderBytes + wire::kStampBytes + wire::kCodedOverhead + kLinkTagBytes;
  for (wire::SegmentHeader header{.small_rows = true}; header.size < UINT16_MAX; ++header.size)
    ASSERT_LE(kAround + shape_of(header).row_bytes(), 1160 - 16 /* an acknowledgement */);
}

TEST(Seals, FitADatagramAtEverySize) {
  for (wire::SegmentHeader header; header.size < UINT16_MAX; ++header.size) {
    header.spares = header.size % (wire::kMaxSpares + 1);
    const coding::Shape shape = shape_of(header);
    ASSERT_LE(shape.row_bytes(), kMaxRowBytes);
    ASSERT_LE(shape.block_bytes + wire::seal_bytes(first_leaf(packets_dealt(header))), kRoomForRow);
  }
}

TEST_F(Assembling, AMadeUpNumberGoesWhenTheStreamOvertakesItsBirth) {
  push(kPolluter, kClaimed, header(500, 1000));
  push(kHonest, kMix, header(600, 1000));

  EXPECT_TRUE(completes(kOther, kClaimed, header(11, 1200)));
  EXPECT_EQ(store_.from(0).size(), 1U);
  EXPECT_EQ(push(kPolluter, kClaimed, header(501, 1300)).segment, nullptr);
  EXPECT_NE(push(kHonest, kClaimed, header(12, 1300)).segment, nullptr);
}

TEST_F(Assembling, FiveSecondsWithoutALaneAreNoPoisonAtSixtyFramesASecond) {
  store_.hear_pace(Rate::kbps(6000), 16'667us);
  for (int id = 1; id <= 300; ++id) push(kHonest, kMix, header(id, 17 * id));
  EXPECT_FALSE(assembler_.alarm().on(now_));

  for (int id = 301; id <= 500; ++id) push(kPolluter, kMix, header(id, 17 * id));
  EXPECT_TRUE(assembler_.alarm().on(now_));
  EXPECT_LT(store_.from(0).size(), 400U);
}

TEST_F(Assembling, TwoTermsAtOnceAreNoPoison) {
  push(kHonest, kClaimed, header(kTermSpan, 1000));
  EXPECT_TRUE(completes(kOther, kClaimed, header(11, 1300)));
  EXPECT_TRUE(completes(kHonest, kClaimed, header(kTermSpan + 1, 1040)));
  EXPECT_TRUE(completes(kOther, kClaimed, header(12, 1340)));

  EXPECT_NE(store_.find(kTermSpan), nullptr);
  EXPECT_THAT(assembler_.take_convicted(), IsEmpty());
  EXPECT_FALSE(assembler_.alarm().on(now_));
}

TEST_F(Assembling, ATermThatIsNeverProvenGoesAndRaisesTheAlarm) {
  push(kPolluter, kClaimed, header(kTermSpan, 1000));
  EXPECT_TRUE(completes(kOther, kClaimed, header(11, 3100)));

  EXPECT_EQ(store_.find(kTermSpan), nullptr);
  EXPECT_TRUE(assembler_.alarm().on(now_));
  EXPECT_THAT(assembler_.take_convicted(), IsEmpty()) << "it may be a true one whose origin is cut off";
}

TEST_F(Assembling, AMadeUpTermDoesNotHideThatTheStreamFlows) {
  push(kPolluter, kMix, header(kTermSpan));
  store_.add(now_ + 1s, channel_, header(11), now_ + 1s);
  EXPECT_TRUE(store_.flowing(now_ + 1s));
}

TEST_F(Assembling, NobodyIsConvictedForPassingOnARivalOriginsRun) {
  EXPECT_TRUE(completes(kOther, kClaimed, header(10, 1200)));
  push(kHonest, kClaimed, header(12'000, 1000));
  push(kHonest, kClaimed, header(12'006, 1200));
  EXPECT_TRUE(completes(kOther, kSealed, header(16, 1400)));
  EXPECT_TRUE(completes(kOther, kSealed, header(12'012, 1400)));
  push(kHonest, kClaimed, header(22, 1600));

  EXPECT_THAT(assembler_.take_convicted(), IsEmpty());
}

// Its numbers are 20 ahead of the first origin's, and its frames have another size.
TEST_F(Assembling, NorForOneThatBeganWithinASecond) {
  const auto first = [](SegmentId id) { return header(id, 1000 + 33 * id); };
  const auto second = [&](SegmentId id) {
    wire::SegmentHeader made = first(id - 20);
    made.id = id;
    made.size = 2900;
    return made;
  };
  push(PeerId{11}, kClaimed, second(25));  // Its birth is overtaken.
  push(PeerId{12}, kClaimed, second(30));  // Its number is proven for another.
  EXPECT_TRUE(completes(kOther, kSealed, first(30)));
  push(PeerId{13}, kClaimed, second(30));  // It was already.
  push(PeerId{14}, kClaimed, second(31));  // It is born too early.
  push(PeerId{15}, kClaimed, second(55));
  EXPECT_TRUE(completes(kOther, kSealed, first(40)));

  EXPECT_THAT(assembler_.take_convicted(), IsEmpty());
}

TEST_F(Assembling, WhoeverContradictsASignedHeaderMustShowSealsForFiveSeconds) {
  EXPECT_TRUE(completes(kOther, kClaimed, header(10, 1200)));
  push(kHonest, kClaimed, header(30, 1000));

  assembler_.tick(now_ + 4900ms);
  EXPECT_EQ(push(kHonest, kClaimed, header(11, 1233)).segment, nullptr);
  EXPECT_TRUE(completes(kHonest, kSealed, header(11, 1233)));
  assembler_.tick(now_ + 5s);
  EXPECT_TRUE(completes(kHonest, kClaimed, header(12, 1266)));
}

TEST_F(Assembling, ATrueRowUnderAFalseHeaderConvictsBeforeTheTruthIsKnownAndAfter) {
  Bytes row(shape_of(header(10)).row_bytes());
  body(header(10)).source().mix(random_, row);
  const wire::Coded forged{.header = header(10, 1400), .lane = 0, .verified = true, .row = row};

  assembler_.take(now_, forged, {.born = now_, .sender = kPolluter});
  EXPECT_TRUE(completes(kHonest, kSealed, header(10)));
  assembler_.take(now_, forged, {.born = now_, .sender = kOther});

  EXPECT_THAT(assembler_.take_convicted(), ElementsAre(kPolluter, kOther));
}

TEST_F(Assembling, MadeUpNumbersLeaveRoomForTrueOnes) {
  for (SegmentId id = 100; id < 2000; ++id) push(kPolluter, kClaimed, header(id));

  EXPECT_LT(store_.from(0).size(), 256U);
  EXPECT_TRUE(completes(kHonest, kSealed, header(10)));
}

// The end of a rehearsal under the same key would end the event.
TEST_F(Assembling, AnOldSegmentWhoseHeaderLooksFreshAgainDoesNotCount) {
  dated_ = EventTime{0x10000 * 1ms};
  EXPECT_FALSE(completes(kPolluter, kSealed, header(10)));
  EXPECT_TRUE(store_.from(0).empty());
  EXPECT_EQ(store_.holdings().newest, 0);

  dated_ = EventTime{};
  EXPECT_TRUE(completes(kHonest, kSealed, header(10)));
}

// The true row raises no rank then. If dropping the false one left the rank full, nothing would start a
// check.
TEST_F(Assembling, AFalseRowAheadOfItsSealedTwinLeavesSomethingToOrder) {
  const std::vector<SealedRow> rows = deal(header(10));
  Bytes twin = rows[0].row;
  twin.back() ^= 1;
  assembler_.take(now_, {.header = header(10), .lane = 0, .verified = true, .row = twin},
                  {.born = now_, .sender = kPolluter});
  for (const SealedRow& row : rows) push(kHonest, header(10), row);

  EXPECT_THAT(assembler_.take_convicted(), ElementsAre(kPolluter));
  EXPECT_EQ(store_.find(10)->deficit(), 1);
  EXPECT_TRUE(push(kHonest, kClaimed, header(10)).verified);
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
