#include "origin/archive/kept/input_log.h"

#include <gtest/gtest.h>

#include <fstream>

#include "media/connection.h"
#include "origin/archive/kept/files.h"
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

// As a crash leaves it.
void leave_log(const Path& data, const Bytes& video) {
  const auto folder = InputLogFolder::create(data);
  ASSERT_TRUE(folder && label_input_log(data, {TakeId{7}}));
  const Bytes log = join({ConnectionMark{.at = Instant{1h}}.packet(), video});
  std::ofstream{input_log_in(data) / "0.ts"}.write(reinterpret_cast<const char*>(log.data()),
                                                   std::ssize(log));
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

TEST(InputLog, ABacklogOfManyChunksIsAdoptedWhole) {
  const Scratch scratch;
  const Path data = scratch / "";
  const Bytes picture = keyframe(300);
  Bytes video;
  while (video.size() < 7 * kChunkBytes) video.insert(video.end(), picture.begin(), picture.end());
  {
    const auto folder = InputLogFolder::create(data);
    ASSERT_TRUE(folder && label_input_log(data, {TakeId{7}}));
    const Bytes log = join({ConnectionMark{.at = Instant{1h}}.packet(), video});
    std::ofstream{input_log_in(data) / "0.ts"}.write(reinterpret_cast<const char*>(log.data()),
                                                     std::ssize(log));
    EXPECT_TRUE(kept_media(data).empty()) << "Its server still runs.";
  }
  EXPECT_TRUE(kept_media(data) == video);

  ASSERT_TRUE(adopt_input_log(data));
  EXPECT_FALSE(std::filesystem::exists(input_log_in(data)));
  EXPECT_TRUE(kept_media(data) == video);
}

}  // namespace
}  // namespace mixcast::testing
