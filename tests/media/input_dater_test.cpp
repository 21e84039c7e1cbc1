#include "media/input_dater.h"

#include <gmock/gmock.h>

#include <deque>

#include "tests/support/packets.h"

namespace mixcast::testing {
namespace {

// A source, and a reader that can be paused. Each frame's date is compared with when it was due.
class Dating : public ::testing::Test {
 protected:
  Dating() { date(tables()); }

  void run_for(Duration span) {
    for (const Instant until = now + span; now < until; now += 1ms) {
      for (; next_due <= now; next_due += frame_time) {
        if (unread.size() < source_holds) unread.push_back(next_due);
      }
      if (!paused) read();
    }
  }
  void pause_for(Duration span) {
    paused = true;
    run_for(span);
    paused = false;
  }

  static constexpr Instant kStart{1h};
  Duration frame_time = 40ms;
  Duration write_time = 0ms;  // How slowly the source hands over what it holds.
  std::size_t source_holds = 10'000;
  bool stamped = true;
  Duration most_late{}, most_early{};
  Instant now = kStart;
  Instant next_write = kStart;
  Instant source_wakes = kStart;

 private:
  void read() {
    const bool found = !unread.empty() && now >= next_write;
    dater.set_source_waking(now < source_wakes);
    if (found || now >= dater.next_look()) dater.look(now, found);
    if (!found) return;
    const Instant due = unread.front();
    unread.pop_front();
    Bytes bytes = frame(1, false, stamped ? due - kStart : 0s);
    bytes[3] |= counter++ % 16;  // Without it, frames that are alike would be one packet sent twice.
    const Instant born = date(bytes);
    most_late = std::max(most_late, born - due);
    most_early = std::max(most_early, due - born);
    next_write = now + write_time;
  }
  Instant date(ByteView bytes) {
    Instant born;
    for (; !bytes.empty(); bytes = bytes.subspan(kTsPacketBytes))
      born = dater.date(now, TsPacket{bytes.first(kTsPacketBytes)});
    return born;
  }

  InputDater dater{kStart};
  Instant next_due = kStart;
  std::deque<Instant> unread;
  bool paused = false;
  int counter = 0;
};

TEST_F(Dating, WhatPiledUpBeforeTheFirstReadIsOldThoughTheSourceWakesAfterTheReader) {
  pause_for(15s);
  source_wakes = next_write = now + 100ms;
  run_for(3s);
  EXPECT_LE(most_late, 50ms);
  EXPECT_LE(most_early, 50ms);
}

struct DatingEitherWay : Dating, ::testing::WithParamInterface<bool> {
  DatingEitherWay() { stamped = GetParam(); }
  void SetUp() override { run_for(5s); }
  void TearDown() override { EXPECT_LE(most_late, 50ms); }
};
INSTANTIATE_TEST_SUITE_P(Timestamps, DatingEitherWay, ::testing::Bool());

TEST_P(DatingEitherWay, WhatPiledUpIsDatedWhenItWasDue) {
  for (const Duration pause : {1s, 7s, 30s}) {
    pause_for(pause);
    run_for(3s);
  }
  EXPECT_LE(most_early, 50ms);
}

TEST_P(DatingEitherWay, ASourceThatCatchesUpSlowlyIsBehindUntilItHas) {
  pause_for(7s);
  write_time = 30ms;
  run_for(30s);
  EXPECT_LE(most_early, 50ms);
}

TEST_P(DatingEitherWay, ASourceThatIsSlowToWakeIsStillBehind) {
  pause_for(7s);
  run_for(50ms);
  next_write = now + 3s;
  run_for(5s);
  EXPECT_LE(most_early, 50ms);
}

TEST_P(DatingEitherWay, ASecondPauseAddsToTheFirst) {
  pause_for(7s);
  run_for(50ms);
  pause_for(2s);
  run_for(3s);
  EXPECT_LE(most_early, 50ms);
}

TEST_P(DatingEitherWay, ASourceThatDroppedInputIsSoonLiveAgain) {
  source_holds = 50;
  pause_for(12s);
  run_for(600ms);
  most_early = 0s;
  run_for(3s);
  EXPECT_EQ(most_early, 0s);
}

TEST_P(DatingEitherWay, WhatAStalledSourceHeldBackIsDatedWhenItWasDue) {
  for (const Duration stall : {300ms, 2000ms, 10'000ms}) {
    next_write = now + stall;
    run_for(stall + 3s);
  }
  EXPECT_LE(most_early, 50ms);
}

TEST_F(Dating, TimestampsFollowAChangeOfFrameRate) {
  run_for(5s);
  frame_time = 10ms;
  pause_for(7s);
  run_for(3s);
  EXPECT_LE(most_late, 50ms);
  EXPECT_LE(most_early, 50ms);
}

TEST_F(Dating, ASourceThatFallsBehindWithoutAPauseIsOld) {
  run_for(5s);
  write_time = 50ms;
  run_for(60s);
  EXPECT_LT(most_late, 1600ms);
}

TEST_F(Dating, ASourceThatHasFallenBehindIsLiveOnceItHasCaughtUp) {
  run_for(5s);
  write_time = 80ms;
  run_for(10s);
  write_time = 10ms;
  run_for(10s);
  EXPECT_LT(most_late, 1600ms);
  EXPECT_EQ(most_early, 0s);
}

TEST(InputDater, AFileIsNeverDatedAheadOfTheClock) {
  Instant now{1h};
  InputDater dater{now};
  for (int i = 0; i < 100; ++i) {
    dater.look(now += i == 50 ? 1s : 1ms, true);
    const Instant born = dater.date(now, TsPacket{frame(1, true, i * 40ms)});
    EXPECT_LE(born, now);
    EXPECT_EQ(born == now, i < 50 || i >= 75) << i;
  }
}

// Packets come at the given pace, from the first of a frame on.
struct PacedSource {
  PacedSource() {
    write(tables(), 0ms);
    for (int i = 0; i < 50; ++i, now += 40ms) write(next_frame(1), 0ms);
  }
  Bytes next_frame(int packets) { return frame(packets, false, 40ms * frames++); }
  void write(ByteView bytes, Duration pace) {
    for (; !bytes.empty(); bytes = bytes.subspan(kTsPacketBytes), now += pace) {
      dater.look(now, true);
      births.push_back(dater.date(now, TsPacket{bytes.first(kTsPacketBytes)}));
    }
  }

  void write_batch(int count, Instant at) {
    while (now < at) dater.look(now = std::min<Instant>(now + 10ms, at), false);
    for (int i = 0; i < count; ++i) write(next_frame(40), 1us);
  }

  Instant now{1h};
  InputDater dater{now};
  int frames = 0;
  std::vector<Instant> births;
};

TEST(InputDater, AKeyframeThatComesAtAConstantRateIsNoStall) {
  PacedSource source;
  source.write(source.next_frame(400), 1ms);
  for (int i = 0; i < 20; ++i) source.write(source.next_frame(10), 1ms);

  EXPECT_TRUE(std::ranges::is_sorted(source.births));
  EXPECT_EQ(source.dater.take_stall(), std::nullopt);
}

// Two seconds of the stream are 2,000 packets, and a keyframe has half of them. The line carries a quarter
// more.
struct NarrowLine : PacedSource, ::testing::Test {
  void stay_down_for(Duration span) {
    for (const Instant until = now + span; now < until;) dater.look(now += 50ms, false);
  }
  void send_frames(int count) {
    for (int i = 0; i < count; ++i) {
      const Instant due = Instant{1h} + 40ms * frames;
      const std::size_t first = births.size();
      now = std::max(now, due);
      write(next_frame(frames % 50 == phase ? 1020 : 20), 800us);
      EXPECT_FALSE(dater.take_retraction() && now - due > 1500ms) << frames;
      most_late = std::max(most_late, births[first] - due);
    }
  }

  int phase = 0;
  Duration most_late{};
};

TEST_F(NarrowLine, ABacklogStaysOldThroughAKeyframe) {
  phase = 20;
  stay_down_for(6s);
  send_frames(1000);
  EXPECT_LE(most_late, 1500ms);
}

TEST_F(NarrowLine, ABacklogStaysOldThoughItsSourceWritesInBatches) {
  phase = 5;
  for (int batch = 0; batch < 50; ++batch) {
    while (now < Instant{1h} + 40ms * (frames + 10)) dater.look(now += 10ms, false);
    for (int i = 0; i < 10; ++i) write(next_frame(40), 10us);
  }
  stay_down_for(6s);
  send_frames(1000);
  EXPECT_LE(most_late, 1500ms);
}

TEST_F(NarrowLine, AlsoIfTheyComeAboutOnceASecond) {
  phase = 5;
  for (int batch = 0; batch < 20; ++batch)
    write_batch(25, Instant{1h} + 40ms * (frames + 25) + batch % 2 * 10ms);
  stay_down_for(6s);
  send_frames(1000);
  EXPECT_LE(most_late, 1500ms);
}

TEST_F(NarrowLine, OrIfItHadJustBegunWithABurst) {
  phase = 5;
  dater = InputDater{now += 5s};
  write(tables(), 0ms);
  write_batch(125, now);
  for (int i = 0; i < 100; ++i) write_batch(1, Instant{1h} + 40ms * frames);
  stay_down_for(6s);
  send_frames(1000);
  EXPECT_LE(most_late, 1500ms);
}

TEST_F(NarrowLine, OrIfEachBatchPassesForAStall) {
  phase = 5;
  for (int batch = 0; batch < 50; ++batch) {
    write_batch(1, Instant{1h} + 40ms * (frames + 15));
    for (int i = 1; i < 15; ++i) write_batch(1, now + 3ms);
  }
  stay_down_for(6s);
  send_frames(1000);
  EXPECT_LE(most_late, 1500ms);
}

TEST_F(NarrowLine, OrIfLongBatchesComeSlowly) {
  for (int batch = 0; batch < 3; ++batch) {
    write_batch(1, Instant{1h} + 40ms * (frames + 40));
    for (int i = 1; i < 40; ++i) write_batch(1, now + 10ms);
  }
  stay_down_for(6s);
  send_frames(1000);
  EXPECT_LE(most_late, 3s);
}

// Until then its timestamps have run a quarter too fast, as those of a source with a wrong clock would.
TEST_F(NarrowLine, OrIfItsFirstBurstHadCreptThroughThatLine) {
  dater = InputDater{now += 3s};
  write(tables(), 0ms);
  send_frames(290);
  stay_down_for(6s);
  most_late = 0s;
  send_frames(1000);
  EXPECT_LE(most_late, 1500ms);
}

TEST_F(NarrowLine, AlsoIfItBeginsWithOne) {
  stay_down_for(6s);
  send_frames(1000);
  EXPECT_LE(most_late, 1500ms);
}

TEST_F(NarrowLine, AndWhileTheLineFlaps) {
  phase = 20;
  stay_down_for(6s);
  for (int i = 0; i < 10; ++i) {
    send_frames(25);
    stay_down_for(1500ms);
  }
  send_frames(3000);
  EXPECT_LE(most_late, 1500ms);
}

TEST_F(NarrowLine, AndThroughASecondOutage) {
  stay_down_for(6s);
  send_frames(30);
  stay_down_for(8s);
  send_frames(2000);
  EXPECT_LE(most_late, 1500ms);
}

TEST(InputDater, ASourceAtAConstantRateThatHasLostTimeForGoodIsSoonLiveAgain) {
  PacedSource source;
  const auto send_frames = [&](int count) {
    for (int i = 0; i < count; ++i) source.write(source.next_frame(source.frames % 50 == 0 ? 1020 : 20), 1ms);
  };
  send_frames(1000);
  for (const Instant until = source.now + 4s; source.now < until;)
    source.dater.look(source.now += 50ms, false);
  send_frames(2);

  EXPECT_EQ(source.births.back(), source.now - 1ms);
}

TEST(InputDater, AlsoInItsFirstSeconds) {
  PacedSource source;
  source.dater = InputDater{source.now};
  source.write(tables(), 0ms);
  const auto send_frames = [&](int count) {
    for (int i = 0; i < count; ++i) source.write(source.next_frame(source.frames % 50 == 0 ? 1020 : 20), 1ms);
  };
  send_frames(150);
  source.write_batch(0, source.now + 4s);
  send_frames(2);

  EXPECT_EQ(source.births.back(), source.now - 1ms);
}

TEST(InputDater, AnUnevenSourceThatHasLostTimeForGoodIsSoonLiveAgain) {
  for (const auto& [period, silence] : {std::pair{600ms, 250ms}, {300ms, 280ms}, {1000ms, 950ms}}) {
    PacedSource source;
    const Instant resumed = source.now + 4s;
    for (Duration at = 0s; at < 8s; at += 40ms) {
      const Instant written = resumed + std::max<Duration>(at, at - at % period + silence);
      while (source.now + 50ms < written) source.dater.look(source.now += 50ms, false);
      source.now = std::max(source.now, written);
      source.write(source.next_frame(4), 1ms);
    }
    EXPECT_LT(source.now - source.births.back(), 1s) << period.count();
  }
}

TEST(InputDater, SoIsOneThatWritesAboutOnceASecond) {
  PacedSource source;
  for (int batch = 1; batch <= 50; ++batch)
    source.write_batch(25, Instant{1h} + 2s + batch * 1s + batch % 2 * 10ms + (batch > 40 ? 4s : 0s));
  EXPECT_LT(source.now - source.births.back(), 1s);
}

TEST(InputDater, OneThatWritesInLongBatchesIsLiveAgainWithItsSecond) {
  PacedSource source;
  for (int batch = 1; batch <= 22; ++batch)
    source.write_batch(40, Instant{1h} + 2s + batch * 1600ms + (batch > 20 ? 4s : 0s));
  EXPECT_LT(source.now - source.births.back(), 1s);
}

// The origin lets no birth fall, so a young rest would make all of the backlog behind it young.
TEST(InputDater, TheRestOfAFrameThatAStallHeldUpIsAsOldAsItsBeginning) {
  PacedSource source;
  const Bytes frame = source.next_frame(4);
  source.write(ByteView{frame}.first(2 * kTsPacketBytes), 0ms);
  const Instant begun = source.now;
  while (source.now < begun + 3s) source.dater.look(source.now += 50ms, false);
  source.write(ByteView{frame}.subspan(2 * kTsPacketBytes), 1ms);

  EXPECT_EQ(source.births.back(), begun);
}

// Each begins with what piled up while it started, so its timestamps run ahead of the clock.
TEST(InputDater, TheNextEncoderIsLiveThoughTheLastBeganWithALongBurst) {
  Instant now{1h};
  InputDater dater{now};
  for (int encoder = 0; encoder < 2; ++encoder) {
    for (int i = 0; i < 100; ++i) {
      dater.look(now += i < 50 ? 1ms : 40ms, true);
      const Bytes bytes = join({tables(), frame(1, false, 1s + i * 40ms)});
      for (ByteView rest = bytes; !rest.empty(); rest = rest.subspan(kTsPacketBytes))
        ASSERT_EQ(dater.date(now, TsPacket{rest.first(kTsPacketBytes)}), now) << encoder << ' ' << i;
    }
    for (int i = 0; i < 60; ++i) dater.look(now += 50ms, false);
  }
}

struct Break : PacedSource, ::testing::Test {
  void wait_for(Duration span) { write_batch(0, now + span); }
  void stall_for(Duration span) { dater.look(now += span, false); }
  void expect_next_encoder_live() {
    const Instant begun = now;
    frames = 0;
    births.clear();
    write(tables(), 0ms);
    write_batch(25, now);
    EXPECT_GE(std::ranges::min(births), begun);
  }
};

TEST_F(Break, AStallInItDoesNotAgeTheNextEncoder) {
  wait_for(6s);
  stall_for(400ms);
  wait_for(14s);
  expect_next_encoder_live();
}

TEST_F(Break, StallsAllThroughItAgeItBySecondsAtMost) {
  for (int i = 0; i < 101; ++i) {
    stall_for(400ms);
    wait_for(3s);
  }
  write(tables(), 0ms);
  EXPECT_LT(now - births.back(), 7s);
}

TEST_F(Break, ALongOneEndsTheBacklogWithWhichTheLastEncoderStopped) {
  stall_for(3s);
  write_batch(10, now);
  wait_for(2min);
  expect_next_encoder_live();
}

TEST_F(Break, ASourceThatWakesLongAfterAPauseIsStillBehind) {
  const Instant due = now;
  stall_for(7s);
  wait_for(10s);
  write_batch(25, now);
  EXPECT_LE(births.back(), due + 1s);
}

TEST(InputDater, ASourceThatBeginsAfterASlowStartIsLive) {
  Instant now{1h};
  InputDater dater{now - 8s};
  dater.look(now, false);
  dater.look(now += 10ms, true);

  EXPECT_EQ(dater.date(now, TsPacket{frame(1, true)}), now);
}

}  // namespace
}  // namespace mixcast::testing
