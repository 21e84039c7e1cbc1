#include "origin/ingest/file_tracks.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include "tests/support/scratch.h"

namespace mixcast::ingest {
namespace {

TEST(FileTracks, TheOrganizerIsToldThatAPipeLosesItsCues) {
  const testing::Scratch folder;
  const std::string pipe = folder / "pipe";
  ASSERT_EQ(mkfifo(pipe.c_str(), 0600), 0);
  EXPECT_THAT(select_tracks(pipe).news, ::testing::ElementsAre(::testing::HasSubstr("Cues")));
}

}  // namespace
}  // namespace mixcast::ingest
