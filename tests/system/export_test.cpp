#include <gmock/gmock.h>

#include "origin/archive/archive.h"
#include "origin/archive/notes.h"
#include "tests/support/footage.h"
#include "tests/support/old_formats.h"
#include "tests/system/program.h"

namespace mixcast::testing {
namespace {

using ::testing::HasSubstr;

class Exporting : public ::testing::Test {
 protected:
  // Returns the last segment's number.
  SegmentId store(Term term, int from, int to, SegmentId previous = 0) {
    const auto segments = numbered(show.cuts(show.starts[from], show.starts[to]), term, previous);
    EXPECT_TRUE(Archive::open(data, disk)->commit(segments));
    return segments.back().id;
  }
  std::optional<int> run(const lab::Command& flags = {}) {
    lab::Command command{"archive", "export", "--data", data};
    command.insert(command.end(), flags.begin(), flags.end());
    return exported.emplace(command).wait();
  }

  Footage show = film({});
  Scratch scratch;
  Path data = scratch / "data";
  Disk disk;
  std::optional<Program> exported;
};

TEST_F(Exporting, WritesAllThereIsAndFailsOnAHoleUnlessThatIsAccepted) {
  store(2, 100, 150, store(1, 0, 50) + 50);
  EXPECT_EQ(run(), 1);
  EXPECT_THAT(exported->errors(), HasSubstr("are missing"));
  EXPECT_TRUE(exported->output() == join({show.frames(0, 50), show.frames(100, 150)}));
  EXPECT_EQ(run({"--accept-holes"}), 0);
  EXPECT_THAT(exported->errors(), HasSubstr("are missing"));
}

TEST_F(Exporting, FailsWhileTheArchiveIsMarkedAsIncomplete) {
  store(1, 0, 50);
  ASSERT_TRUE(mark_incomplete(data, "still catching up"));
  EXPECT_EQ(run(), 1);
  EXPECT_THAT(exported->errors(), HasSubstr("still catching up"));
}

TEST_F(Exporting, WritesAllThereIsAndFailsIfAPartnerMayHaveGoneOn) {
  store(1, 0, 50);
  EXPECT_EQ(run(), 1);
  EXPECT_THAT(exported->errors(), HasSubstr("a partner may have published more"));
  EXPECT_TRUE(exported->output() == show.frames(0, 50));
}

TEST_F(Exporting, SaysHowToGetAReplacedVersion) {
  const SegmentId last = store(1, 0, 100);
  ASSERT_TRUE(write_note(data, NoteKind::kEnd, store(2, 50, 150, last - 50)));
  const std::string numbers = fmt::format("{}-{}", last - 49, last);
  EXPECT_EQ(run(), 0);
  EXPECT_THAT(exported->errors(), HasSubstr("--segments " + numbers));
  EXPECT_EQ(run({"--segments", numbers}), 0);
  EXPECT_TRUE(exported->output() == show.frames(50, 100));
}

}  // namespace
}  // namespace mixcast::testing
