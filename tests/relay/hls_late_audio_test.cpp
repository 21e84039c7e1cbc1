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

}  // namespace
}  // namespace mixcast::testing
