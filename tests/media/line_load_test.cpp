#include <gtest/gtest.h>

#include <cmath>

#include "base/random.h"
#include "media/input_dater.h"
#include "tests/support/known_issue.h"
#include "tests/support/packets.h"

namespace mixcast::testing {
namespace {

// An encoder of 25 frames a second with a random GOP, behind a line whose protocol shows nothing.
class Venue {
 public:
  struct Frame {
    Duration too_young;  // How much later than the encoder wrote it the frame is dated.
    Duration age;        // On arrival, by its date.
  };

  explicit Venue(int seed) : random(seed) {
    const Bytes bytes = tables();
    for (const TsPacket packet : ts_packets(bytes)) dater_.date(now_, packet);
    for (int i = 0; i < 150 + seed; ++i) send();
  }

  void make_frames_even() { key_weight_ = 1, spread_ = 0; }

  [[nodiscard]] Duration forgiven_lag() const { return dater_.forgiven_lag(); }

  Frame send() {
    const double weight = frames_ % gop_ == 0 ? key_weight_ : random.between(1 - spread_, 1 + spread_);
    const double usual_packets = kPackets * (gop_ - 1 + key_weight_) / gop_;
    const Duration packet_time = from_ms(40 / usual_packets / capacity);
    const Bytes bytes = frame(static_cast<int>(std::lround(kPackets * weight)), false, frames_++ * 40ms);
    written += frame_time;
    through_ = std::max(through_, written + random.between(0ms, jitter_));
    std::optional<Frame> first;
    for (const TsPacket packet : ts_packets(bytes)) {
      through_ += packet_time;
      const Instant at = through_ + (tick_ - (through_ - kStart) % tick_);
      while (now_ + 50ms < at) dater_.look(now_ += 50ms, false);
      if (now_ < at) dater_.look(now_ = at, true);
      const Instant born = dater_.date(now_, packet);
      first = first.value_or(Frame{born - written, now_ - born});
    }
    return first.value_or(Frame{});
  }

  static constexpr Instant kStart{1h};
  Random random;
  Instant written = kStart;
  Duration frame_time = 40ms;
  double capacity = random.chance(0.5) ? 100 : random.between(1.3, 3.0);  // In multiples of the bitrate.

 private:
  static constexpr int kPackets = 12;
  int gop_ = 25 << random.below(4);
  double key_weight_ = random.between(2.0, 12.0);
  double spread_ = random.between(0.2, 0.8);
  Duration jitter_ = random.between(1ms, 30ms);
  Duration tick_ = random.between(1ms, 40ms);  // The line hands over what it has this often.
  int frames_ = 0;
  Instant now_ = kStart;
  Instant through_ = kStart;
  InputDater dater_{kStart};
};

constexpr int kSeeds = 100;

TEST(LineLoad, AnEncoderThatTurnsSlowIsPlayed) {
  for (int seed = 0; seed < kSeeds; ++seed) {
    Venue venue{seed};
    venue.frame_time = venue.random.between(40'500us, seed % 2 == 0 ? 50ms : 100ms);
    int too_old = 0;
    for (int i = 0; i < 3000; ++i) too_old += venue.send().age > 1s ? 1 : 0;
    EXPECT_EQ(too_old, 0) << seed << ' ' << venue.frame_time.count() << ' ' << venue.capacity;
  }
}

TEST(LineLoad, ASlowEncoderThatAlsoPausesIsSoonPlayedAgain) {
  for (int seed = 0; seed < kSeeds; ++seed) {
    Venue venue{seed};
    venue.frame_time = venue.random.between(42ms, 80ms);
    for (int i = 0; i < 500; ++i) venue.send();
    venue.written += venue.random.between(2s, 30s);
    int too_old = 0;
    for (int i = 0; i < 1000; ++i) too_old += venue.send().age > 1s ? 1 : 0;
    EXPECT_LE(too_old, 125) << seed;
  }
}

// A narrow line would deliver the same bytes at the same times, so it has a minute to recover.
TEST(LineLoad, ASlowEncoderWhoseFramesHaveOneSizeIsPlayed) {
  Venue venue{1};
  venue.make_frames_even();
  for (int i = 0; i < 500; ++i) venue.send();
  venue.frame_time = 50ms;
  for (int i = 0; i < 1000; ++i) venue.send();
  const Duration age_after_50_s = venue.send().age;
  known_issue([&] { EXPECT_LT(age_after_50_s, 1s); });
  for (int i = 0; i < 400; ++i) venue.send();
  for (int i = 0; i < 5000; ++i) ASSERT_LT(venue.send().age, 1s) << i;
  EXPECT_GT(venue.forgiven_lag(), 60s);
  venue.frame_time = 40ms;
  for (int i = 0; i < 30 * 25; ++i) venue.send();
  EXPECT_LT(venue.send().age, 1s) << "It is played again once it keeps pace.";
}

TEST(LineLoad, ANarrowLineWhoseFramesHaveOneSizePassesNoOldVideoAsLiveInThatMinute) {
  Venue venue{1};
  venue.make_frames_even();
  for (int i = 0; i < 500; ++i) venue.send();
  venue.capacity = 0.8;
  for (int i = 0; i < 1000; ++i) ASSERT_LT(venue.send().too_young, 3s) << i;
}

TEST(LineLoad, AnEncoderThatPacesItsPacketsALittleTooSlowlyIsPlayed) {
  for (int seed = 0; seed < 20; ++seed) {
    Venue venue{seed};
    venue.capacity = 0.97;
    for (int i = 0; i < 6000; ++i) venue.send();
    int too_old = 0;
    for (int i = 0; i < 9000; ++i) too_old += venue.send().age > 5s ? 1 : 0;
    EXPECT_EQ(too_old, 0) << seed;
    EXPECT_GT(venue.forgiven_lag(), 3s) << seed;
  }
}

TEST(LineLoad, ALineThatStaysNarrowOrDrainsForMinutesPassesNoOldVideoAsLive) {
  for (int seed = 0; seed < 20; ++seed) {
    Venue venue{seed};
    Duration most{};
    for (int i = 0; i < 12'000; ++i) {
      venue.capacity = i < 5000 ? 0.7 : 1.25;
      most = std::max(most, venue.send().too_young);
    }
    EXPECT_LT(most / 1ms, 3000) << seed;
  }
}

TEST(LineLoad, AClocksDriftIsNoLag) {
  Venue venue{1};
  venue.frame_time = 40'006us;
  for (int i = 0; i < 25 * 7200; ++i) venue.send();
  EXPECT_LT(venue.forgiven_lag() / 1ms, 300);
}

TEST(LineLoad, ALineThatTurnsNarrowPassesNoOldVideoAsLive) {
  for (int seed = 0; seed < kSeeds; ++seed) {
    Venue venue{seed};
    const double narrow = venue.random.between(0.3, 0.9);
    Duration most{};
    for (int i = 0; i < 1500; ++i) {
      if (i % 10 == 0) venue.capacity = narrow * (seed % 2 == 0 ? 1 : venue.random.between(0.7, 1.3));
      most = std::max(most, venue.send().too_young);
    }
    EXPECT_LT(most / 1ms, 3000) << seed;
  }
}

}  // namespace
}  // namespace mixcast::testing
