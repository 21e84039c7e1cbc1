#include "origin/export/draft_file.h"

#include <gmock/gmock.h>

#include <fstream>

#include "tests/support/scratch.h"

namespace mixcast::testing {
namespace {

TEST(DraftFile, NeverReplacesAFileThatCameMeanwhile) {
  const Scratch scratch;
  const DraftFile draft{scratch / "final.mp4"};
  std::ofstream{draft.path()} << "ours";
  std::ofstream{scratch / "final.mp4"} << "x";
  EXPECT_FALSE(draft.publish());
  EXPECT_THAT(contents(scratch / "final.mp4"), ::testing::ElementsAre('x'));
}

}  // namespace
}  // namespace mixcast::testing
