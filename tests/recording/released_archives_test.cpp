// Folders that released versions wrote, on real processes. released_archives/README.md says what is in each.

#include <gmock/gmock.h>

#include <fstream>

#include "base/crypto/hex.h"
#include "origin/archive/archive.h"
#include "origin/archive/evidence.h"
#include "origin/archive/kept/input_log.h"
#include "origin/export/recording.h"
#include "tests/recording/released.h"

namespace mixcast::testing {
namespace {

class ReleasedArchive : public ::testing::TestWithParam<const char*> {
 protected:
  struct Export {
    std::string folder;
    std::string event;
    int exit_code = 0;
    std::size_t bytes = 0;
    std::string sha256;
  };

  void SetUp() override {
    unpack_released(GetParam(), scratch);
    // Unpacked, a killed server's folder is a copy, which hot_copy_test.cpp reads. Here it is the original.
    if (Disk disk; GetParam() == std::string{"b2691eab"}) {
      ASSERT_TRUE(notice_restore(scratch / "b2691eab/lone-killed", disk));
    }
    std::ifstream lines{released_archives() / "exports.txt"};
    for (Export each; lines >> each.folder >> each.event >> each.exit_code >> each.bytes >> each.sha256;) {
      if (each.folder.starts_with(GetParam())) exports.push_back(each);
    }
    ASSERT_FALSE(exports.empty());
  }

  void expect_as_recorded(const Export& expected) {
    SCOPED_TRACE(expected.folder + " --event " + expected.event);
    auto recording =
        Recording::open(scratch / expected.folder, {.event = expected.event == "all" ? "" : expected.event});
    ASSERT_TRUE(recording) << recording.error();
    Bytes stream;
    ASSERT_TRUE(recording->play([&](const Segment& clip) {
      stream.insert(stream.end(), clip.media.begin(), clip.media.end());
      return Result<>{};
    }));
    EXPECT_EQ(stream.size(), expected.bytes);
    EXPECT_EQ(sha256_hex(stream), expected.sha256);
    EXPECT_EQ(recording->missing().empty() && !recording->unheard(), expected.exit_code == 0)
        << ::testing::PrintToString(recording->missing());
  }

  Scratch scratch;
  std::vector<Export> exports;
};

TEST_P(ReleasedArchive, ExportsTheSameBytesWithTheSameVerdict) {
  for (const Export& each : exports) expect_as_recorded(each);
}

TEST_P(ReleasedArchive, KeepsItsEventsWhenAnotherIsAdded) {
  Disk disk;
  for (const Export& each : exports) {
    if (each.event != "all") continue;
    const Path data = scratch / each.folder;
    const std::vector<Event> before = Recording::open(data).value().events();
    ASSERT_TRUE(adopt_input_log(data, {}));
    Archive archive = Archive::open(data, disk).value();
    const HighWater water = archive.high_water();
    Segment next = noise_segment(water.number + 2h / 1ms, 188);
    next.born = water.born + 2h;
    next.keyframe = true;
    next.previous = water.number;
    next.run = {next.id, water.term, choose_event(data, next).value()};
    EXPECT_EQ(next.run.event.ordinal, std::ranges::max(before, {}, &Event::number).number + 1) << each.folder;
    ASSERT_TRUE(archive.commit({&next, 1}));
  }
  for (const Export& each : exports) {
    if (each.event != "all" && each.event != "last" && each.exit_code == 0) expect_as_recorded(each);
  }
}

INSTANTIATE_TEST_SUITE_P(Commit, ReleasedArchive,
                         ::testing::Values("c39010f", "d3df8346", "4699904", "014d2145", "34a37e05",
                                           "2f768ab7", "b2691eab"),
                         [](const auto& each) { return each.param; });

}  // namespace
}  // namespace mixcast::testing
