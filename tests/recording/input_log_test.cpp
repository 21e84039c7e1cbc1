#include "origin/archive/kept/input_log.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>

#include "media/connection.h"
#include "origin/archive/kept/files.h"
#include "platform/os/log_files.h"
#include "tests/support/packets.h"
#include "tests/support/scratch.h"

namespace mixcast::testing {
namespace {

Bytes kept_media(const Path& data) {
  Bytes media;
  const auto losses = read_kept(data, [&](const Path&, std::span<const Segment> cuts, bool) {
    for (const Segment& cut : cuts) media.insert(media.end(), cut.media.begin(), cut.media.end());
  });
  EXPECT_TRUE(losses && losses->empty());
  return media;
}

void write_log_file(const Path& data, int number, const Bytes& packets) {
  Bytes file;
  append_log_block(file, packets);
  std::ofstream{input_log_in(data) / fmt::format("{}.ts", number)}.write(
      reinterpret_cast<const char*>(file.data()), std::ssize(file));
}

// As a crash leaves it.
void leave_log(const Path& data, const Bytes& video) {
  const auto folder = InputLogFolder::create(data);
  ASSERT_TRUE(folder && label_input_log(data, {TakeId{7}}));
  write_log_file(data, 0, join({ConnectionMark{.at = Instant{1h}}.packet(), video}));
}

std::size_t count_losses(const Path& data) {
  return read_kept(data, [](const Path&, std::span<const Segment>, bool) {}).value().size();
}

TEST(InputLog, OneThatCannotBeReadStopsTheStartAndStays) {
  const Scratch scratch;
  const Path data = scratch / "";
  leave_log(data, keyframe(3));
  const Path unreadable = input_log_in(data) / "1.ts";
  std::filesystem::create_directory(unreadable);
  EXPECT_FALSE(adopt_input_log(data));

  std::filesystem::remove(unreadable);
  ASSERT_TRUE(adopt_input_log(data));
  EXPECT_EQ(kept_media(data), keyframe(3));
}

TEST(InputLog, OneThatIsShortIsALossBeforeAndAfterTheNextStart) {
  const Scratch scratch;
  const Path data = scratch / "";
  leave_log(data, keyframe(3));
  std::ofstream{input_log_in(data) / "0-99999.short"}.close();
  EXPECT_EQ(count_losses(data), 1);
  ASSERT_TRUE(adopt_input_log(data));
  EXPECT_EQ(count_losses(data), 1);
}

TEST(InputLog, ALossThatNoVideoFollowsIsKept) {
  const Scratch scratch;
  const Path data = scratch / "";
  leave_log(data, ConnectionMark{ConnectionMark::Kind::kInputMissing, Instant{2h}}.packet());
  ASSERT_TRUE(adopt_input_log(data));
  EXPECT_EQ(count_losses(data), 1);
}

TEST(InputLog, DamageToItsLabelOrItsBytesIsNeverExportedInSilence) {
  const Scratch scratch;
  const Path data = scratch / "";
  leave_log(data, keyframe(1));
  for (const Path& file : {input_log_in(data) / "take", input_log_in(data) / "0.ts"}) {
    const Bytes sound = read_file(file, SIZE_MAX).value();
    for (std::size_t at = 0; at < sound.size(); at += 1 + at / 16) {
      Bytes flipped = sound;
      flipped[at] ^= 1;
      const Bytes cut = file.extension() == ".ts"
                            ? flipped
                            : Bytes(sound.begin(), sound.begin() + static_cast<std::ptrdiff_t>(at));
      for (const Bytes& damaged : {flipped, cut, sound}) {
        std::ofstream{file}.write(reinterpret_cast<const char*>(damaged.data()), std::ssize(damaged));
        std::vector<KeptLoss> losses;
        if (read_input_log(data, &losses) && losses.empty()) {
          EXPECT_EQ(kept_media(data), keyframe(1)) << file << " at " << at;
        }
      }
    }
  }
}

TEST(InputLog, AReadThatAStartOvertakesFails) {
  const Scratch scratch;
  const Path data = scratch / "";
  leave_log(data, keyframe(3));
  ASSERT_TRUE(adopt_input_log(data));
  leave_log(data, join({keyframe(3), frame(3, false, 100ms)}));
  EXPECT_FALSE(read_kept(
      data, [&](const Path&, std::span<const Segment>, bool) { EXPECT_TRUE(adopt_input_log(data)); }));
}

TEST(InputLog, FilesThatAPowerCutHasLeftUnwrittenAreNoLoss) {
  const Scratch scratch;
  const Path data = scratch / "";
  leave_log(data, keyframe(3));
  for (const int number : {1, 2, 3}) write_log_file(data, number, {});
  std::filesystem::resize_file(input_log_in(data) / "1.ts", 8192);
  EXPECT_EQ(kept_media(data), keyframe(3));
}

TEST(InputLog, AStartFreesWhatItHasCopiedAndTheNextGoesOnFromThere) {
  const Scratch scratch;
  const Path data = scratch / "";
  Bytes video = keyframe(1);
  leave_log(data, video);
  for (int number = 1; number <= 12; ++number) {
    Bytes second;
    for (int index = 0; index < 10; ++index)
      second = join({second, tables(), frame(100, true, number * 1s + index * 100ms)});
    write_log_file(data, number, second);
    video = join({video, second});
  }
  {
    // No file may grow beyond a megabyte.
    const auto before = std::signal(SIGXFSZ, SIG_IGN);
    rlimit limit{};
    getrlimit(RLIMIT_FSIZE, &limit);
    const rlimit small{1 << 20, limit.rlim_max};
    setrlimit(RLIMIT_FSIZE, &small);
    const Result<> adopted = adopt_input_log(data);
    setrlimit(RLIMIT_FSIZE, &limit);
    std::signal(SIGXFSZ, before);
    EXPECT_FALSE(adopted);
  }
  EXPECT_FALSE(std::filesystem::exists(input_log_in(data) / "1.ts"));
  EXPECT_TRUE(kept_media(data) == video);
  ASSERT_TRUE(adopt_input_log(data));
  EXPECT_TRUE(kept_media(data) == video);
}

TEST(InputLog, ABacklogOfManyChunksIsAdoptedWhole) {
  const Scratch scratch;
  const Path data = scratch / "";
  const Bytes picture = keyframe(300);
  Bytes video;
  while (video.size() < 7 * kChunkBytes) video.insert(video.end(), picture.begin(), picture.end());
  {
    const auto folder = InputLogFolder::create(data);
    ASSERT_TRUE(folder && label_input_log(data, {TakeId{7}}));
    write_log_file(data, 0, join({ConnectionMark{.at = Instant{1h}}.packet(), video}));
    EXPECT_TRUE(kept_media(data).empty()) << "Its server still runs.";
  }
  EXPECT_TRUE(kept_media(data) == video);

  ASSERT_TRUE(adopt_input_log(data));
  EXPECT_FALSE(std::filesystem::exists(input_log_in(data)));
  EXPECT_TRUE(kept_media(data) == video);
}

}  // namespace
}  // namespace mixcast::testing
