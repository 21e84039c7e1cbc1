#include "origin/ingest/file_tracks.h"

#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "tests/join/studio.h"
#include "tests/support/scratch.h"

namespace mixcast::ingest {
namespace {

TEST(FileTracks, TheOrganizerIsToldThatAPipeLosesItsCues) {
  const testing::Scratch folder;
  const std::string pipe = folder / "pipe";
  ASSERT_EQ(mkfifo(pipe.c_str(), 0600), 0);
  EXPECT_THAT(select_tracks(pipe).news, ::testing::ElementsAre(::testing::HasSubstr("Cues")));
}

TEST(FileTracks, AnMkvWhoseBFramesBeginMidwayShowsEachPictureAtItsTime) {
  const testing::Scratch folder;
  const std::string path = folder / "show.mkv";
  const auto part = [](int b_frames, int start_s) {
    return testing::encode(
        {.codecs = fmt::format("-t 6 -c:v libx264 -bf {} -an -output_ts_offset {}", b_frames, start_s)});
  };
  const std::string remux = "ffmpeg -v error -y -i - -c copy " + path;
  testing::filter(remux, part(3, 1));
  EXPECT_THAT(select_tracks(path).news, ::testing::IsEmpty());

  testing::filter(remux, testing::join({part(0, 1), part(3, 8)}));
  const Bytes aired = testing::filter(fmt::format("ffmpeg -v error -i {} '{}' -f mpegts -", path,
                                                  fmt::join(select_tracks(path).output_options, "' '")));
  std::set<std::int64_t> moments;
  for (const AccessUnit& picture : read_units(aired)) moments.insert(picture.pts * 25 / kTsTicksPerSecond);
  EXPECT_EQ(moments.size(), 300);
}

}  // namespace
}  // namespace mixcast::ingest
