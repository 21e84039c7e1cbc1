#include "archive/edit_list.h"

#include <gmock/gmock.h>

#include <map>

#include "tests/support/footage.h"

namespace mixcast::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class Editing : public ::testing::Test {
 protected:
  // Returns the last segment's number.
  SegmentId store(const std::vector<Segment>& segments) {
    for (const Segment& segment : segments) stored[segment.id] = segment;
    return segments.back().id;
  }
  SegmentId publish(const Footage& input, Term term, int from, int to, SegmentId previous = 0,
                    Duration lag = {}) {
    return store(numbered(input.cuts(input.starts[from], input.starts[to], lag), term, previous));
  }
  // Of a term that began with frame 0.
  static SegmentId number(Term term, int frame) { return number_at(kShowBegins, term) + frame; }

  [[nodiscard]] EditList edit() const {
    Editor editor;
    for (const auto& entry : stored) editor.add(entry.second);
    return editor.finish();
  }
  [[nodiscard]] bool exports(const Bytes& expected) const {
    Bytes all;
    for (const Clip& clip : edit().clips)
      std::copy_n(&stored.at(clip.segment).media[clip.offset], clip.size, std::back_inserter(all));
    return all == expected;
  }

  Footage show = film({});
  std::map<SegmentId, Segment> stored;
};

TEST_F(Editing, AReplacedOriginFillsInWhereItsSuccessorHasNothing) {
  publish(show, 1, 0, 200);
  const SegmentId last = publish(show, 2, 40, 90, number(1, 39));
  publish(show, 3, 150, 300, last);

  EXPECT_TRUE(exports(show.stream));
  EXPECT_THAT(edit().replaced, ElementsAre(SegmentRange{number(1, 40), number(1, 89)},
                                           SegmentRange{number(1, 150), number(1, 199)}));
  EXPECT_THAT(edit().holes, IsEmpty());
}

TEST_F(Editing, AReplacedOriginFillsAGapInItsSuccessorsInput) {
  publish(show, 1, 0, 200);
  for (const int resumes : {75, 150}) {
    std::vector<Cut> cuts = show.cuts(show.starts[40], show.stream.size());
    cuts.erase(cuts.begin() + 30, cuts.begin() + resumes - 40);
    std::erase_if(stored, [](const auto& entry) { return entry.first >= number(2, 0); });
    store(numbered(cuts, 2, number(1, 39)));
    EXPECT_TRUE(exports(show.stream)) << resumes;
  }
}

// Each successor goes on from some segment of some predecessor. All cut and date the stream in their own way.
TEST_F(Editing, EveryPacketComesOnceWhereverTermsBeginAndEnd) {
  for (std::uint64_t seed = 0; seed < 400; ++seed) {
    Random random{seed};
    show = film({.still = seed % 2 == 0, .silent = seed % 4 == 0}, 150);
    stored.clear();
    std::vector<std::pair<SegmentId, std::size_t>> ends{{0, 0}};
    std::size_t reached = 0;
    for (Term term = 1; term <= 3; ++term) {
      const auto [previous, from] = ends[term == 1 ? 0 : 1 + random.below(ends.size() - 1)];
      const std::size_t packets = 1 + random.below(random.chance(0.3) ? 12 : 400);
      std::size_t to = from + packets * kTsPacketBytes;
      while (TsPacket{show.bytes(to - kTsPacketBytes, to)}.pid() % kPmtPid == kPatPid)
        to += kTsPacketBytes;  // No segment ends with tables.
      const auto segments =
          numbered(show.cuts(from, to, random.below(2000) * 1ms, 1 + random.below(12)), term, previous);
      for (std::size_t end = from; const Segment& segment : segments)
        ends.emplace_back(segment.id, end += segment.size);
      store(segments);
      reached = std::max(reached, to);
    }
    EXPECT_TRUE(exports(show.bytes(0, reached))) << "seed " << seed;
  }
}

TEST_F(Editing, VersionsAreJoinedWithoutALinkAndWithTimestampsFromAnotherStart) {
  const Footage other = film({.first_stamp = 3s});
  publish(show, 1, 0, 200);
  publish(other, 2, 50, 100, 0, 2s);
  EXPECT_TRUE(exports(join({show.frames(0, 50), other.frames(50, 100), show.frames(100, 200)})));
}

TEST_F(Editing, TwoEncodersAreJoinedAtKeyframes) {
  const Footage other = film({.encoder = 2});
  publish(show, 1, 0, 200);
  publish(other, 2, 50, 110, number(1, 39));
  EXPECT_TRUE(exports(join({show.frames(0, 50), other.frames(50, 100), show.frames(100, 200)})));
}

TEST_F(Editing, TheSameFilePlayedAgainLaterIsNotASecondVersion) {
  publish(show, 2, 0, 300, publish(show, 1, 0, 300), 13s);
  EXPECT_TRUE(exports(join({show.stream, show.stream})));
}

TEST_F(Editing, ALowerTermThatCameLaterIsNotLost) {
  publish(show, 1, 0, 50);
  publish(show, 0, 100, 300, 0, 1min);
  EXPECT_TRUE(exports(join({show.frames(0, 50), show.frames(100, 300)})));
}

TEST_F(Editing, MissingSegmentsAreHolesButAPrunedBeginningAndAPauseAreNot) {
  publish(show, 2, 200, 250, publish(show, 1, 0, 100));
  stored.erase(number(1, 0));
  EXPECT_THAT(edit().holes, IsEmpty());
  EXPECT_EQ(edit().begins_after, number(1, 0));

  stored.erase(number(1, 50));
  stored.erase(number(1, 99));
  const std::vector<Hole> holes = edit().holes;
  ASSERT_EQ(holes.size(), 2);
  EXPECT_EQ(holes[0].last_missing, number(1, 50));
  EXPECT_EQ(holes[0].before_clip, 49);
  EXPECT_EQ(holes[1].last_missing, number(1, 99));
  EXPECT_FALSE(holes[0].at_restart || holes[1].at_restart);
}

TEST_F(Editing, MissingSegmentsAreNoHoleWhereAnotherVersionIsHere) {
  publish(show, 1, 0, 200);
  publish(show, 2, 0, 300);
  stored.erase(number(1, 20));
  stored.erase(number(2, 70));
  EXPECT_TRUE(exports(show.stream));
  EXPECT_THAT(edit().holes, IsEmpty());
}

}  // namespace
}  // namespace mixcast::testing
