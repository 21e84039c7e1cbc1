// The watch page's demuxer, on the packings that StreamReader is tested on.

#include <gtest/gtest.h>

#include "tests/support/packer.h"

namespace mixcast::testing {
namespace {

constexpr int kPackings = 100;
constexpr std::int64_t kWrap = std::int64_t{1} << 33;

// A stream's last picture may have no sign of its end, so it need not come.
void expect_frames(const Packer& packer, const std::string& path) {
  std::ifstream lines{path + ".pictures"};
  Bytes video;
  for (const CodedFrame& frame : std::span{packer.video()}.first(packer.video().size() - 1)) {
    std::string line;
    std::getline(lines, line);
    ASSERT_EQ(line, fmt::format("{} {} {} {}", frame.pts % kWrap, frame.dts % kWrap, frame.keyframe,
                                frame.bytes.size()));
    video.insert(video.end(), frame.bytes.begin(), frame.bytes.end());
  }
  const Bytes found = contents(path + ".video");
  EXPECT_TRUE(found == video || found == join({video, packer.video().back().bytes}));
  Bytes audio;
  for (const CodedFrame& frame : packer.audio())
    audio.insert(audio.end(), frame.bytes.begin(), frame.bytes.end());
  EXPECT_TRUE(contents(path + ".audio") == audio);
}

void expect_all_packings(const CodedClip& clip, std::uint8_t video_type, int first_seed) {
  const Scratch folder;
  std::map<std::string, Packer> packers;
  for (int seed = first_seed; seed < first_seed + kPackings; ++seed) {
    Packing packing = Packing::draw(seed);
    if (std::exchange(packing.video_type, video_type) != video_type)
      packing.sets = Packing::Sets::kInKeyframes;
    const std::string path = folder / fmt::format("{}.ts", seed);
    put(path, packers.try_emplace(path, clip, packing).first->second.stream());
  }
  const std::string command = fmt::format("timeout 200 node {}/tests/media/page_demuxer.mjs {}",
                                          MIXCAST_SOURCE_DIR, (folder / "*.ts").string());
  ASSERT_EQ(std::system(command.c_str()), 0);
  for (const auto& [path, packer] : packers) {
    SCOPED_TRACE(path);
    expect_frames(packer, path);
  }
}

TEST(PageDemuxer, FindsTheSameH264AndAacInEveryPacking) {
  expect_all_packings(encode_clip("-c:v libx264 -slices 2 -c:a aac"), 0x1b, 0);
}

TEST(PageDemuxer, FindsTheSameHevcAndAacInEveryPacking) {
  expect_all_packings(encode_clip("-c:v libx265 -x265-params log-level=none:pools=1 -c:a aac"), 0x24,
                      kPackings);
}

}  // namespace
}  // namespace mixcast::testing
