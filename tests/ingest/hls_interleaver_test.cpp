#include <gtest/gtest.h>

#include "origin/ingest/hls/blank_video.h"
#include "origin/ingest/hls/interleaver.h"

namespace mixcast::ingest::hls {
namespace {

constexpr int kPicturesOfASegment = 20;

class HlsInterleaver : public ::testing::Test {
 protected:
  // Segments are 2 s long.
  void add(std::size_t track, int number) {
    Programs programs{Lineup{.tracks = {{.program = 1}}}};
    Download download{.track = track, .duration = 2s, .target = 2s, .is_discontinuous = true};
    for (int picture = 0; picture < kPicturesOfASegment; ++picture) {
      const std::int64_t stamp = (number * kPicturesOfASegment + picture) * kTsTicksPerSecond / 10;
      const Bytes bytes = blank_picture(32, picture, {});
      programs.add_pes(download.bytes, Programs::video_pid(0),
                       {PesPacket::kVideoStream, {PesBuffer::Stamps{stamp, stamp}, picture == 0}, bytes});
    }
    ASSERT_TRUE(interleaver_.add(now_, std::move(download)));
  }

  void run_for(Duration time) {
    for (const Instant end = now_ + time; now_ < end; now_ += 10ms) {
      const Bytes out = interleaver_.poll(now_);
      for (const TsPacket packet : ts_packets(out)) {
        if (const auto dts = packet.dts()) stamps_.push_back(*dts);
      }
    }
  }

  // By how much a picture went out behind a later one, at most.
  [[nodiscard]] Duration skew() const {
    std::int64_t latest = 0;
    std::int64_t most = 0;
    for (const std::int64_t stamp : stamps_) {
      latest = std::max(latest, stamp);
      most = std::max(most, latest - stamp);
    }
    return Duration{1s} * most / kTsTicksPerSecond;
  }

  Interleaver interleaver_{
      Lineup{.tracks = {{.program = 1, .rung_name = "high"}, {.program = 2, .rung_name = "low"}}}};
  Instant now_{100s};
  std::vector<std::int64_t> stamps_;
};

TEST_F(HlsInterleaver, KeepsTheTracksInStepThoughEitherComesSecondsLate) {
  for (const int late : {0, 1}) {
    for (int number = 6 * late; number < 6 * late + 9; ++number) {
      if (number < 6 * late + 6) add(1 - late, number);
      if (number >= 6 * late + 3) add(late, number - 3);
      run_for(2s);
    }
  }
  run_for(5s);
  EXPECT_EQ(stamps_.size(), 24 * kPicturesOfASegment);
  EXPECT_LE(skew(), 200ms);
}

TEST_F(HlsInterleaver, GoesOnWithoutATrackThatHasDied) {
  add(1, 0);
  for (int number = 0; number < 7; ++number) {
    add(0, number);
    run_for(2s);
  }
  run_for(1s);
  EXPECT_EQ(stamps_.size(), 8 * kPicturesOfASegment);
}

}  // namespace
}  // namespace mixcast::ingest::hls
