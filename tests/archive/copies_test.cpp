#include <gmock/gmock.h>

#include "archive/archive.h"
#include "archive/archive_reader.h"
#include "tests/support/packets.h"
#include "tests/support/scratch.h"

namespace mixcast::testing {
namespace {

using ::testing::ElementsAre;

constexpr EventTime kBegin{1'800'000'000s};
constexpr SegmentId kFirst = number_at(kBegin, 1);
constexpr SegmentId kSecond = number_at(kBegin + 1s, 2);

class Copies : public ::testing::Test {
 protected:
  // One a frame, from `frame` on.
  void store(const Path& folder, SegmentId first, int frame, int count) {
    Archive archive = Archive::open(folder, disk).value();
    archive.end_chunk();
    for (int i = 0; i < count; ++i) {
      Segment segment = noise_segment(first + i, 188);
      segment.born = kBegin + 40ms * (frame + i);
      ASSERT_TRUE(archive.commit({&segment, 1}));
    }
  }
  std::vector<SegmentId> read(Versions versions) {
    std::vector<SegmentId> ids;
    const auto visit = [&](const Segment& segment) { return ids.push_back(segment.id), Result<>{}; };
    EXPECT_TRUE(read_archive(own, visit, {}, versions));
    return ids;
  }

  Disk disk;
  Scratch scratch;
  Path own = scratch / "data";
};

TEST_F(Copies, AreMergedByNumberAndReadOnce) {
  store(own, kFirst + 2, 2, 2);
  store(copies_in(own), kFirst + 4, 4, 1);
  store(copies_in(own), kFirst, 0, 3);
  EXPECT_THAT(read(Versions::kElected), ElementsAre(kFirst, kFirst + 1, kFirst + 2, kFirst + 3, kFirst + 4));
}

TEST_F(Copies, OfTwoVersionsBothAreKeptAndTheElectedIsExported) {
  store(own, kFirst, 0, 4);
  store(copies_in(own), kSecond, 2, 2);
  EXPECT_THAT(read(Versions::kElected), ElementsAre(kFirst, kFirst + 1, kSecond, kSecond + 1));
  EXPECT_EQ(read(Versions::kAll).size(), 6);
}

TEST_F(Copies, AnElectedOriginsNumbersAreNotTakenForTimes) {
  store(own, kSecond, 25, 1);
  const Archive archive = Archive::open(own, disk).value();
  EXPECT_EQ(archive.last_stored(), kBegin + 1s);
  EXPECT_EQ(archive.last_term(), 2);
}

// Two origins publish frames of one stream, and the second dates them differently.
class Takeover : public Copies, public ::testing::WithParamInterface<int> {
 protected:
  // Numbered `base` + frame. Every tenth is a keyframe.
  void publish(SegmentId base, int from, int to, Duration skew = {}, int encoder = 0) {
    Archive archive = Archive::open(base == kFirst ? own : copies_in(own), disk).value();
    for (int i = from; i < to; ++i) {
      Bytes media = frame(2, i % 10 == 0, 40ms * i + skew + 1s);
      media.back() = static_cast<std::uint8_t>(i + 100 * encoder);
      const Segment segment{base + i, kBegin + 40ms * i + skew, i % 10 == 0, media.size(), media};
      ASSERT_TRUE(archive.commit({&segment, 1}));
    }
  }
  std::vector<SegmentId> frames() {
    std::vector<SegmentId> ids = read(Versions::kElected);
    for (SegmentId& id : ids) id -= id < kSecond ? kFirst : kSecond;
    return ids;
  }
  static Duration skew() { return GetParam() * 1ms; }
};

TEST_P(Takeover, AtAKeyframeThatWasPublishedLeavesEachFrameOnce) {
  publish(kFirst, 8, 13);
  publish(kSecond, 10, 14, skew());
  EXPECT_THAT(frames(), ElementsAre(8, 9, 10, 11, 12, 13));
}

TEST_P(Takeover, BetweenKeyframesLeavesEachFrameOnce) {
  publish(kFirst, 10, 14);
  publish(kSecond, 13, 15, skew());
  EXPECT_THAT(frames(), ElementsAre(10, 11, 12, 13, 14));
}

TEST_P(Takeover, WithTheVeryNextFrameLosesNone) {
  publish(kFirst, 10, 13);
  publish(kSecond, 13, 15, skew());
  EXPECT_THAT(frames(), ElementsAre(10, 11, 12, 13, 14));
}

INSTANTIATE_TEST_SUITE_P(SkewInMs, Takeover, ::testing::Values(-200, -45, -3, 0, 3, 45, 200));

using TwoEncoders = Takeover;

TEST_F(TwoEncoders, AreJoinedByBirth) {
  publish(kFirst, 8, 16);
  publish(kSecond, 10, 12, 0ms, 1);
  EXPECT_THAT(frames(), ElementsAre(8, 9, 10, 11));
}

}  // namespace
}  // namespace mixcast::testing
