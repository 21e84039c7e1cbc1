#include <gmock/gmock.h>

#include "hls_segments.h"
#include "origin/ingest/ffmpeg_command.h"
#include "origin/ingest/hls/opener.h"
#include "platform/os/child.h"

namespace mixcast::ingest::hls {
namespace {

using ::testing::HasSubstr;

class HlsOpener : public ::testing::Test {
 protected:
  ~HlsOpener() override { std::filesystem::remove_all(folder_); }

  // Has FFmpeg cut 6 s with a keyframe every 1.5 s into fMP4.
  void pack(const std::string& options) {
    std::filesystem::create_directory(folder_);
    auto child = Child::start(
        {.words =
             split(fmt::format("ffmpeg -nostdin -v error -f lavfi -i testsrc=s=160x90:r=30 -f lavfi -i "
                               "sine=r=48000 -t 6 -pix_fmt yuv420p -c:v libx264 -threads 1 -g 45 -bf 0 {} "
                               "-f hls -hls_time 2 -hls_segment_type fmp4 {}/v.m3u8",
                               options, folder_.string()))});
    ASSERT_TRUE(child && child->wait().ok());
    const Bytes text = read_file(folder_ / "v.m3u8", SIZE_MAX).value();
    entries_ = parse_playlist(std::string{text.begin(), text.end()}).value().entries;
  }

  Result<Opener::Opened> open(const Entry& entry, std::size_t most = SIZE_MAX) {
    return opener_.open(entry, [&](const Resource& resource) {
      return read_file(folder_ / resource.uri, SIZE_MAX).map([&](Bytes bytes) {
        if (resource == entry.media) bytes.resize(std::min(bytes.size(), most));
        return bytes;
      });
    });
  }

  std::vector<AccessUnit> all_pictures() {
    std::vector<AccessUnit> pictures;
    for (const Entry& entry : entries_) {
      const Opener::Opened opened = open(entry).value();
      EXPECT_EQ(opened.lacking, "");
      std::ranges::move(frames_of(opened.packets, 0x100), std::back_inserter(pictures));
    }
    return pictures;
  }

  const Path folder_ = std::filesystem::temp_directory_path() / fmt::format("hls-opener-{}", getpid());
  std::vector<Entry> entries_;
  Opener opener_;
};

TEST_F(HlsOpener, KeepsThePicturesBeforeASegmentsFirstKeyframe) {
  pack("-hls_flags split_by_time");
  EXPECT_EQ(all_pictures().size(), 180);
}

TEST_F(HlsOpener, ShowsPicturesWithNegativeOffsetsAtTheirOwnTimes) {
  const auto lead_of_sound = [&](const char* flags) {
    pack(fmt::format("-y -bf 3 -b_strategy 0 -hls_segment_options movflags={}+skip_sidx", flags));
    opener_ = {};
    const Bytes packets = open(entries_[1]).value().packets;
    return ticks_between(frames_of(packets, 0x101).front().pts, frames_of(packets, 0x100).front().pts);
  };
  const std::int64_t usual = lead_of_sound("");
  EXPECT_LE(std::abs(lead_of_sound("+negative_cts_offsets") - usual), 90);
  const std::vector<AccessUnit> pictures = all_pictures();
  EXPECT_EQ(pictures.size(), 180);
  for (const AccessUnit& picture : pictures) EXPECT_GE(ticks_between(picture.dts, picture.pts), 0);
}

TEST_F(HlsOpener, RefusesASegmentThatIsHalfWritten) {
  pack("");
  const std::size_t size = std::filesystem::file_size(folder_ / entries_[0].media.uri);
  for (const std::size_t most : {size / 2, size - 1, std::size_t{200}})
    EXPECT_EQ(open(entries_[0], most).error(), "it is cut short");
}

TEST_F(HlsOpener, NamesSoundThatMpegTsCannotHold) {
  pack("-c:a flac -strict -2 -hls_segment_options strict=-2");
  const Opener::Opened opened = open(entries_[0]).value();
  EXPECT_THAT(opened.lacking, HasSubstr("frames of sound (fLaC)"));
  EXPECT_FALSE(frames_of(opened.packets, 0x100).empty());
}

TEST_F(HlsOpener, CountsOtherSoundAsWhole) {
  for (const char* codec : {"ac3", "eac3", "libopus -strict -2", "libmp3lame -b:a 32k"}) {
    pack(fmt::format("-y -c:a {}", codec));
    opener_ = {};
    EXPECT_EQ(all_pictures().size(), 180) << codec;
  }
}

}  // namespace
}  // namespace mixcast::ingest::hls
