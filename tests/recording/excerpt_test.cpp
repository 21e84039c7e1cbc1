#include "origin/export/excerpt.h"

#include <gmock/gmock.h>

#include "origin/archive/archive.h"
#include "origin/archive/notes.h"
#include "origin/export/recording.h"
#include "tests/support/scratch.h"

namespace mixcast::testing {
namespace {

using ::testing::HasSubstr;

// A segment's number is its birth in seconds, and every tenth is a keyframe.
class ThreeEvents : public ::testing::Test {
 protected:
  ThreeEvents() {
    record(100, 199);
    EXPECT_TRUE(write_note(folder, NoteKind::kEnd, 199));
    record(210, 259);
    record(400, 449);  // The origin was restarted.
    record(9000, 9099);
  }

  void record(SegmentId first, SegmentId last) {
    std::vector<Segment> segments;
    for (SegmentId id = first; id <= last; ++id) segments.push_back(noise_segment(id, 10, id % 10 == 0));
    EXPECT_TRUE(Archive::open(folder, disk)->commit(segments));
  }

  [[nodiscard]] std::string read(const Excerpt& excerpt) const {
    std::vector<SegmentId> ids;
    const auto note = [&](const Segment& segment) { return ids.push_back(segment.id), Result<>{}; };
    const auto outcome =
        Recording::open(folder, excerpt).and_then([&](Recording recording) { return recording.play(note); });
    return outcome ? fmt::format("{} to {}", ids.front(), ids.back()) : outcome.error();
  }

  Scratch scratch;
  Path folder = scratch / "archive";
  Disk disk;
};

TEST_F(ThreeEvents, AreToldApartByAnEndOrALongBreak) {
  EXPECT_EQ(read({}), "100 to 9099");
  EXPECT_EQ(read({"1"}), "100 to 199");
  EXPECT_EQ(read({"2"}), "210 to 449");
  EXPECT_EQ(read({"last"}), "9000 to 9099");
  EXPECT_THAT(read({"4"}), HasSubstr("events 1 to 3"));
}

TEST_F(ThreeEvents, ATimeRangeIsWidenedToKeyframes) {
  EXPECT_EQ(read({"1", "0:15", "0:00:42"}), "110 to 149");
  EXPECT_EQ(read({"last", "1:05"}), "9060 to 9099");
  EXPECT_EQ(read({"", to_local_time(EventTime{195s}), to_local_time(EventTime{405s})}), "190 to 409");
}

// The clocks change at two on the first day of 1970.
TEST_F(ThreeEvents, ALocalTimeThatCameTwiceOrNeverIsRefused) {
  const auto read_in = [&](const char* zone, const Excerpt& excerpt) {
    const char* before = std::getenv("TZ");
    const std::optional<std::string> old = before != nullptr ? std::optional{before} : std::nullopt;
    setenv("TZ", zone, 1);
    tzset();
    std::string outcome = read(excerpt);
    old ? setenv("TZ", old->c_str(), 1) : unsetenv("TZ");
    tzset();
    return outcome;
  };
  const char* autumn = "WIN0SUM,300/0,0/2";
  EXPECT_EQ(read_in(autumn, {"", "1970-01-01 02:30:25"}), "9020 to 9099");
  EXPECT_THAT(read_in(autumn, {"", "1970-01-01 01:03"}),
              HasSubstr("'1970-01-01 00:03:00' for the first or '1970-01-01 01:03:00' for the second"));
  const char* spring = "WIN0SUM,0/2,300/0";
  EXPECT_EQ(read_in(spring, {"", "1970-01-01 00:07:05", "1970-01-01 03:30:15"}), "420 to 9019");
  EXPECT_THAT(read_in(spring, {"", "1970-01-01 02:30:20"}), HasSubstr("never showed"));
}

TEST_F(ThreeEvents, ARangeThatMakesNoSenseIsRefused) {
  EXPECT_THAT(read({"", "0:15"}), HasSubstr("which event"));
  EXPECT_THAT(read({"1", "5:00"}), HasSubstr("nothing was recorded"));
  EXPECT_THAT(read({"1", "0:40", "0:20"}), HasSubstr("nothing was recorded"));
  EXPECT_THAT(read({"1", "soon"}), HasSubstr("not a time"));
}

}  // namespace
}  // namespace mixcast::testing
