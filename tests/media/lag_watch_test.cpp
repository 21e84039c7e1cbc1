#include <gtest/gtest.h>

#include "base/random.h"
#include "media/input_dater.h"
#include "tests/support/packets.h"

namespace mixcast::testing {
namespace {

// A source of 25 frames a second, whose frames reach the dater when the test says.
class Line {
 public:
  Line() {
    const Bytes bytes = tables();
    for (ByteView rest = bytes; !rest.empty(); rest = rest.subspan(kTsPacketBytes))
      dater_.date(now_, TsPacket{rest.first(kTsPacketBytes)});
  }

  [[nodiscard]] Instant due() const { return kStart + frames_ * 40ms; }
  [[nodiscard]] Instant now() const { return now_; }
  void set_known_late(bool late) { dater_.set_known_late(late); }
  void set_clear(bool clear) { dater_.set_line_clear(clear); }
  // Returns the frame's birth.
  Instant deliver(Instant at) {
    while (now_ + 50ms < at) dater_.look(now_ += 50ms, false);
    dater_.look(now_ = std::max(now_, at), true);
    return dater_.date(now_, TsPacket{frame(1, false, frames_++ * 40ms)});
  }

  static constexpr Instant kStart{1h};

 private:
  Instant now_ = kStart;
  InputDater dater_{kStart};
  int frames_ = 0;
};

TEST(LagWatch, AClockThatIsSlowFromTheStartOrDriftsIsLiveForGood) {
  for (const int slow_ppm : {100, 1000, 5000, 30'000, 200'000}) {
    Line line;
    Random random{1};
    for (int i = 0; i < 25 * 1800; ++i) {
      const Duration drift = (line.due() - Line::kStart) * slow_ppm / 1'000'000;
      const Instant born = line.deliver(line.due() + drift + random.between(0ms, 60ms));
      ASSERT_EQ(born, line.now()) << slow_ppm << " ppm, frame " << i;
    }
  }
}

TEST(LagWatch, ALineThatIsTooNarrowAndStallsPassesNoOldVideoAsLive) {
  for (int seed = 0; seed < 300; ++seed) {
    Line line;
    Random random(seed);
    const Duration frame_time = random.between(45ms, 120ms);
    const double stall_chance = random.between(0.03, 1.0);
    for (int i = 0; i < 150; ++i) line.deliver(line.due() + random.between(0ms, 20ms));
    Instant through = line.due();
    Instant released = through;
    for (int i = 0; i < 500; ++i) {
      through += frame_time;
      while (released < through || (released == through && !random.chance(stall_chance)))
        released += frame_time * (released < through ? 1 : 1 + random.below(12));
      const Instant due = line.due();
      ASSERT_LT(line.deliver(released + random.between(0ms, 20ms)) - due, 3s) << seed << ' ' << i;
    }
  }
}

TEST(LagWatch, ASourceThatHasSlowlyLostTimeForGoodIsSoonLiveAgain) {
  for (int seed = 0; seed < 300; ++seed) {
    Line line;
    Random random(seed);
    const Duration jitter = random.between(0ms, 150ms);
    for (int i = 0; i < 700; ++i) {
      const Duration lost = std::clamp(i - 150, 0, 200) * 20ms;
      const Instant born = line.deliver(line.due() + lost + random.between(0ms, jitter));
      ASSERT_TRUE(i < 350 + 10 * 25 || line.now() - born < 250ms) << seed << ' ' << i;
    }
  }
}

TEST(LagWatch, ASourceThatWritesInLongBatchesIsLiveWithItsFourthAfterAPause) {
  for (int batch = 10; batch <= 50; ++batch) {
    Line line;
    for (int number = 1; number <= 30; ++number) {
      const Instant at = Line::kStart + number * batch * 40ms + (number > 20 ? 4s : 0s);
      Instant born;
      for (int i = 0; i < batch; ++i) born = line.deliver(at);
      ASSERT_TRUE(number < 24 || at - born < 250ms) << batch << ' ' << number;
    }
  }
}

TEST(LagWatch, AnEncoderThatTurnsSlowOnAClearLineStaysLive) {
  for (const Duration loss : {1ms, 4ms, 40ms}) {
    Line line;
    line.set_clear(true);
    for (int i = 0; i < 25 * 600; ++i) {
      const Instant born = line.deliver(line.due() + std::max(i - 250, 0) * loss);
      ASSERT_EQ(born, line.now()) << loss.count() << ' ' << i;
    }
  }
}

TEST(LagWatch, ButItsBacklogAfterAStallIsOld) {
  Line line;
  line.set_clear(true);
  for (int i = 0; i < 250; ++i) line.deliver(line.due());
  for (Instant at = line.due() + 8s; at > line.due(); at += 20ms) {
    const Instant due = line.due();
    ASSERT_EQ(line.deliver(at), due);
  }
}

TEST(LagWatch, VideoThatIsKnownToBeLateStaysOldThoughItsLagStandsStill) {
  Line line;
  for (int i = 0; i < 150; ++i) line.deliver(line.due());
  line.set_known_late(true);
  for (int i = 0; i < 15 * 25; ++i) {
    const Instant due = line.due();
    ASSERT_EQ(line.deliver(due + 7s), due) << i;
  }
}

}  // namespace
}  // namespace mixcast::testing
