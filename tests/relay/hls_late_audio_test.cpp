#include <gtest/gtest.h>

#include "origin/ingest/ts_muxer.h"
#include "tests/support/marked_hls.h"

namespace mixcast::testing {
namespace {

TEST(HlsChunks, AnRtmpStreamHasItsAudioTrackBeforeItsAudioBegins) {
  using Codec = ingest::TsMuxer::Codec;
  constexpr int kAudioPid = 0x101;
  ingest::TsMuxer muxer;
  MarkedHls hls;
  for (int number = 0; number <= 150; ++number) {
    ASSERT_TRUE(muxer.declare(0, number < 110 ? Codec::kH264 : Codec::kAac));
    const bool key = number % 50 == 0;
    const Bytes slice{0, 0, 1, static_cast<std::uint8_t>(key ? 0x65 : 0x41), 0x88, 0x84, 1, 2, 3, 4, 5,
                      6, 7, 8};
    muxer.add_picture(0, {40L * number, 40L * number, key, slice});
    const Bytes media = muxer.take();
    hls.add({number, EventTime{1'800'000'000s + number * 40ms}, key, media.size(), media});
  }
  ASSERT_EQ(listed_by(hls).size(), 3);
  for (const ListedChunk& chunk : listed_by(hls)) {
    const Bytes media{hls.chunk(chunk.name)->begin(), hls.chunk(chunk.name)->end()};
    EXPECT_NEAR(std::ranges::count(read_units(media), kAudioPid, &AccessUnit::pid), 2 * 48'000 / 1024.0, 50)
        << chunk.name;
  }
}

TEST(HlsChunks, Mp3ThatStopsGoesOnAsSilence) {
  ingest::TsMuxer muxer;
  MarkedHls hls;
  ASSERT_TRUE(muxer.declare(0, ingest::TsMuxer::Codec::kH264) &&
              muxer.declare(0, ingest::TsMuxer::Codec::kMp3));
  Bytes mp3{0xff, 0xfb, 0x24, 0};  // 24 ms.
  mp3.resize(120, 1);
  for (int number = 0; number <= 300; ++number) {
    const bool key = number % 50 == 0;
    const Bytes slice{0, 0, 1, static_cast<std::uint8_t>(key ? 0x65 : 0x41), 0x88, 0x84, 1, 2, 3, 4, 5, 6};
    muxer.add_picture(0, {24L * number, 24L * number, key, slice});
    if (number < 20 || number >= 250) muxer.add_sound(0, 24L * number, mp3);
    const Bytes media = muxer.take();
    hls.add({number, EventTime{1'800'000'000s + number * 24ms}, key, media.size(), media});
  }
  std::vector<AccessUnit> sound = read_units(fetched_from(hls, 0));
  std::erase_if(sound, [](const AccessUnit& each) { return each.pid != 0x101; });
  ASSERT_EQ(sound.size(), 300);
  for (std::size_t i = 0; i < sound.size(); ++i) {
    EXPECT_EQ(sound[i].pts - sound[0].pts, i * 24 * 90);
    EXPECT_EQ(sound[i].bytes.size(), mp3.size());
    EXPECT_EQ(sound[i].bytes == mp3, i < 20 || i >= 250);
  }
}

}  // namespace
}  // namespace mixcast::testing
