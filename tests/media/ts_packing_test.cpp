#include "media/ts_packing.h"

#include <gtest/gtest.h>

#include "base/crypto/hex.h"
#include "base/random.h"
#include "media/ts_packet.h"

namespace mixcast {
namespace {

class TsPacking : public testing::Test {
 protected:
  // Noise, or else `fill`.
  void add_packets(int pid, int count, std::optional<std::uint8_t> fill = std::nullopt) {
    for (int i = 0; i < count; ++i) {
      const int counter = pid == 0x1fff ? 0 : counters_[pid % counters_.size()]++ % 16;
      for (const int byte : {0x47, pid >> 8, pid & 0xff, 0x10 | counter}) media_.push_back(byte);
      add_bytes(kTsPacketBytes - 4, fill);
    }
  }
  void add_bytes(std::size_t count, std::optional<std::uint8_t> fill = std::nullopt) {
    for (std::size_t i = 0; i < count; ++i) media_.push_back(fill.value_or(random_.next()));
  }
  [[nodiscard]] std::size_t packed_size() const {
    const Bytes packed = pack_ts(media_);
    EXPECT_EQ(unpack_ts(packed), media_);
    return packed.size();
  }

  Random random_{1};
  Bytes media_;
  std::array<int, 31> counters_{};
};

TEST_F(TsPacking, APictureKeepsOnlyItsPayload) {
  add_packets(0x100, 330);
  EXPECT_LE(packed_size(), 330 * 184 + 12);
}

TEST_F(TsPacking, FillerAndNullPacketsTakeAlmostNothing) {
  add_packets(0x100, 10);
  add_packets(0x100, 150, 0xff);
  add_packets(0x1fff, 150, 0);
  EXPECT_LE(packed_size(), 10 * 184 + 32);
}

TEST_F(TsPacking, InterleavedTracksTakeAByteForEachPacket) {
  for (int i = 0; i < 100; ++i) add_packets(0x100 + i % 3, 1);
  EXPECT_LE(packed_size(), 100 * 185 + 16);
}

TEST_F(TsPacking, PacketsAreFoundAgainAfterAChunkMark) {
  add_packets(0x100, 20);
  add_bytes(11, 0x47);
  add_packets(0x100, 20);
  EXPECT_LE(packed_size(), 40 * 184 + 48);
}

TEST_F(TsPacking, TheBytesAreAsSpecified) {
  add_packets(0x100, 3, 0xff);
  add_packets(0x1fff, 2, 0);
  add_bytes(1, 7);
  EXPECT_EQ(to_hex(pack_ts(media_)), "ad03c00100108000c01fff1089c10100ff27020100006f01010007");
}

TEST_F(TsPacking, AnyBytesComeBackExactly) {
  for (int round = 0; round < 2000; ++round) {
    media_.clear();
    for (auto parts = random_.below(12); parts > 0; --parts) {
      const auto fill =
          random_.below(2) == 0 ? std::optional<std::uint8_t>{0x47 * random_.below(3)} : std::nullopt;
      if (random_.below(3) == 0) add_bytes(random_.below(400), fill);
      add_packets(static_cast<int>(random_.below(12)), static_cast<int>(random_.below(20)), fill);
      if (!media_.empty()) media_[random_.below(media_.size())] = random_.next();
    }
    ASSERT_EQ(unpack_ts(pack_ts(media_)), media_);
  }
}

TEST_F(TsPacking, DamagedBytesAreRefusedOrGiveOtherMedia) {
  add_packets(0x100, 4);
  add_packets(0x101, 4, 0xff);
  add_bytes(5);
  const Bytes packed = pack_ts(media_);
  for (std::size_t size = 0; size < packed.size(); ++size)
    EXPECT_EQ(unpack_ts(ByteView{packed}.first(size)), std::nullopt);
  for (int round = 0; round < 5000; ++round) {
    Bytes damaged = packed;
    damaged[random_.below(24)] ^= 1 + random_.below(255);
    EXPECT_NE(unpack_ts(damaged), media_);
  }
}

}  // namespace
}  // namespace mixcast
