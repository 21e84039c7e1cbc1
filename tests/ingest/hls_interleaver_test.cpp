#include <gtest/gtest.h>

#include "origin/ingest/hls/blank_video.h"
#include "origin/ingest/hls/interleaver.h"

namespace mixcast::ingest::hls {
namespace {

constexpr int kPicturesOfASegment = 20;
const Lineup kLineup{.tracks = {{.program = 1, .rung_name = "high"}, {.program = 2, .rung_name = "low"}}};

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
      std::ranges::move(interleaver_.poll(now_), std::back_inserter(logged_));
      for (; !logged_.empty() && logged_.front().due <= now_; logged_.pop_front()) {
        for (const TsPacket packet : ts_packets(logged_.front().packets)) {
          if (const auto dts = packet.dts()) stamps_.push_back(*dts);
        }
        if (last_out_ != kLongAgo) longest_stall_ = std::max(longest_stall_, now_ - last_out_);
        last_out_ = now_;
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

  Interleaver interleaver_{kLineup};
  Instant now_{100s};
  std::deque<Muxer::Paced> logged_;
  std::vector<std::int64_t> stamps_;
  Instant last_out_ = kLongAgo;
  Duration longest_stall_{};
};

TEST_F(HlsInterleaver, KeepsTheTracksInStepThoughEitherIsAlwaysSecondsLate) {
  for (const int late : {0, 1}) {
    interleaver_ = Interleaver{kLineup};
    stamps_.clear();
    for (int number = 0; number < 15; ++number) {
      if (number < 12) add(1 - late, number);
      if (number >= 3) add(late, number - 3);
      run_for(2s);
    }
    run_for(5s);
    EXPECT_EQ(stamps_.size(), 24 * kPicturesOfASegment);
    EXPECT_LE(skew(), 200ms);
  }
}

TEST_F(HlsInterleaver, WaitsForBothTracksAfterThePackagerHasStalled) {
  for (int number = 0; number < 4; ++number) {
    add(0, number);
    run_for(900ms);
    add(1, number);
    run_for(number == 1 ? 20s : 1100ms);
  }
  run_for(5s);
  EXPECT_EQ(stamps_.size(), 8 * kPicturesOfASegment);
  EXPECT_LE(skew(), 200ms);
}

TEST_F(HlsInterleaver, HandsASegmentOverForTheLogAsSoonAsAllTracksHaveIt) {
  add(0, 0);
  add(1, 0);
  run_for(10ms);
  EXPECT_GE(logged_.size(), 2 * (kPicturesOfASegment - 2));
  EXPECT_TRUE(stamps_.empty());
}

TEST_F(HlsInterleaver, GoesOnWithoutATrackThatHasDied) {
  add(1, 0);
  for (int number = 0; number < 7; ++number) {
    add(0, number);
    run_for(2s);
  }
  run_for(1s);
  EXPECT_EQ(stamps_.size(), 8 * kPicturesOfASegment);
  EXPECT_LE(longest_stall_, 200ms);
}

}  // namespace
}  // namespace mixcast::ingest::hls
