#include "viewer/playout.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <csignal>

#include "tests/support/known_issue.h"
#include "tests/support/packets.h"
#include "tests/support/scratch.h"

namespace mixcast::testing {
namespace {

std::string played_line(SegmentId id, std::size_t size) {
  return fmt::format("{{\"event\":\"played\",\"segment\":{},\"bytes\":{}}}\n", id, size);
}
std::string skipped_line(SegmentId from, SegmentId to) {
  return fmt::format("{{\"event\":\"skipped\",\"from\":{},\"to\":{}}}\n", from, to);
}

class Playing : public ::testing::Test {
 protected:
  void offer(SegmentId id, std::size_t size, Duration overdue = 0s, bool keyframe = true) {
    if (!playout) playout.emplace(Outlet{std::move(player.writing)}, events);
    playout->add(host_now() + 1h,
                 {noise_segment(id, size, keyframe), host_now() + (overdue > 0s ? -overdue : 1h)});
    outcome = playout->advance();
  }
  std::string lines() {
    events.flush();
    const Bytes bytes = contents(scratch / "events");
    return {bytes.begin(), bytes.end()};
  }
  const Bytes& read() {
    read_available(player.reading, output);
    return output;
  }

  Scratch scratch;
  EventLog events = EventLog::open(scratch / "events").value();
  Pipe player = Pipe::open();
  std::optional<Playout> playout;
  Result<> outcome;
  Bytes output;
};

TEST_F(Playing, ASegmentThatIsLateAtTheMomentOfOutputIsSkipped) {
  offer(1, 188);
  offer(2, 188, 1us);
  offer(3, 188, 0s, false);
  EXPECT_EQ(lines(), played_line(1, 188) + skipped_line(2, 2) + played_line(3, 188));
  EXPECT_EQ(read().size(), 2 * 188);
}

// The line that announces the bytes raises a signal, which holds the process up until they are too old.
TEST_F(Playing, NorIsOneWrittenThatGrowsLateWhileTheProcessIsHeldUp) {
  ASSERT_EQ(mkfifo((scratch / "fifo").c_str(), 0600), 0);
  const Fd reader{::open((scratch / "fifo").c_str(), O_RDONLY | O_NONBLOCK)};
  EventLog log = EventLog::open(scratch / "fifo").value();
  playout.emplace(Outlet{std::move(player.writing)}, log);
  static Instant latest;
  const auto before = std::signal(SIGIO, [](int) {
    while (host_now() <= latest) poll(nullptr, 0, 1);
  });
  const f_owner_ex thread{F_OWNER_TID, gettid()};
  ASSERT_EQ(fcntl(reader.get(), F_SETOWN_EX, &thread), 0);
  ASSERT_EQ(fcntl(reader.get(), F_SETFL, O_ASYNC | O_NONBLOCK), 0);

  // Again, if the machine itself has held it up before it looked at the clock.
  for (std::uint64_t tries = 0; playout->dropped() == tries && tries < 100; ++tries) {
    latest = host_now() + 100ms;
    playout->add(host_now(), {noise_segment(1, 188, true), latest});
    EXPECT_TRUE(playout->advance());
  }
  fcntl(reader.get(), F_SETFL, O_NONBLOCK);
  std::signal(SIGIO, before);

  ASSERT_GT(host_now(), latest);
  known_issue([&] { EXPECT_EQ(read().size(), 0); });
}

TEST_F(Playing, IfTheFirstKeyframeIsSkippedItWaitsForAnother) {
  offer(1, 188, 1us);
  offer(2, 188, 0s, false);
  offer(3, 188);
  EXPECT_EQ(lines(), skipped_line(1, 1) + skipped_line(2, 2) + played_line(3, 188));
}

TEST_F(Playing, WhileItWaitsForThatKeyframeItSaysSo) {
  offer(1, 188, 1us);
  playout->add(host_now() + 1h + 1s, {noise_segment(2, 188, false), host_now() + 1h});
  EXPECT_THAT(lines(), ::testing::HasSubstr("retry_later"));
}

TEST_F(Playing, ItSpeaksWithinFourSecondsIfTheViewerDoesNot) {
  offer(1, 188);
  playout->break_silence(host_now());
  EXPECT_EQ(lines(), played_line(1, 188));
  playout->break_silence(host_now() + 3900ms);
  EXPECT_THAT(lines(), ::testing::HasSubstr("retry_later"));
}

TEST_F(Playing, SkippingIsNoWordBeforeTheFirstPicture) {
  playout.emplace(std::nullopt, events, host_now() - 3900ms);
  offer(1, 188, 1us);
  playout->break_silence(host_now());
  EXPECT_THAT(lines(), ::testing::HasSubstr("retry_later"));
}

TEST_F(Playing, AStuckPlayerIsNeverLeftWithHalfASegment) {
  // Just over half a page is the size that wastes most of a pipe.
  for (const std::size_t size : {std::size_t{2'068}, std::size_t{6'204}, kMaxSegmentBytes}) {
    output.clear();
    do {
      offer(1, size);
    } while (playout->idle());
    EXPECT_EQ(read().size() % size, 0);
    EXPECT_LT(output.size(), 130'000);

    EXPECT_TRUE(playout->advance() && playout->idle());
    read();
  }
}

TEST_F(Playing, ASkipWaitsItsTurn) {
  for (const SegmentId id : {1, 2, 3}) offer(id, 62'040);
  playout->add(Skipped{4, 9});
  ASSERT_TRUE(playout->advance());
  EXPECT_EQ(lines(), played_line(1, 62'040) + played_line(2, 62'040));

  read();
  ASSERT_TRUE(playout->advance());
  EXPECT_THAT(lines(), ::testing::EndsWith(played_line(3, 62'040) + skipped_line(4, 9)));
}

TEST_F(Playing, ASegmentThatASocketTakesInPartsIsCompleted) {
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
  const int small = 4096;
  setsockopt(ends[1], SOL_SOCKET, SO_SNDBUF, &small, sizeof small);
  player.reading = Fd{ends[0]};
  player.writing = Fd{ends[1]};

  offer(1, 62'040);
  offer(2, 188, 1us);
  EXPECT_LT(read().size(), 62'040);
  for (int i = 0; i < 100 && playout->advance(); ++i) read();

  EXPECT_EQ(output, noise(62'040, 1));
  EXPECT_EQ(lines(), played_line(1, 62'040) + skipped_line(2, 2));
}

TEST_F(Playing, APlayerThatHasGoneIsAnError) {
  std::signal(SIGPIPE, SIG_IGN);
  player.reading = Fd{};
  offer(1, 188);
  EXPECT_FALSE(outcome);
}

TEST(EventLog, APipeThatIsReadLateLosesNothing) {
  const Scratch scratch;
  ASSERT_EQ(mkfifo((scratch / "events").c_str(), 0600), 0);
  EventLog events = EventLog::open(scratch / "events").value();
  std::string expected;
  for (SegmentId id = 0; id < 20'000; ++id) {
    events.add(Skipped{id, id});
    events.flush();
    expected += skipped_line(id, id);
  }

  const Fd reader{::open((scratch / "events").c_str(), O_RDONLY)};
  std::string lines;
  for (int i = 0; i < 1'000; ++i, events.flush()) read_available(reader, lines);
  EXPECT_TRUE(lines == expected);
}

TEST(EventLog, APipeThatIsNotReadCostsBoundedMemoryAndIsToldWhatItLost) {
  const Scratch scratch;
  ASSERT_EQ(mkfifo((scratch / "events").c_str(), 0600), 0);
  EventLog events = EventLog::open(scratch / "events").value();
  for (SegmentId id = 0; id < 200'000; ++id) events.add(Skipped{id, id});

  const Fd reader{::open((scratch / "events").c_str(), O_RDONLY)};
  std::string lines;
  for (int i = 0; i < 1'000; ++i, events.flush()) read_available(reader, lines);
  EXPECT_LT(lines.size(), 5U << 20);
  events.add(Skipped{0, 0});
  events.flush();
  read_available(reader, lines);
  EXPECT_NE(lines.find(R"({"event":"lost")"), std::string::npos);
}

// Pictures 0 to 9 come from one origin, and those from `resumes` to 149 from its successor.
class PlayingAFailover : public Playing {
 protected:
  std::uint64_t dropped(int resumes, int keyframe_interval) {
    Playout out{std::nullopt, events};
    for (int number = 0; number < 150; number = number == 9 ? resumes : number + 1) {
      const bool keyframe = number % keyframe_interval == 0;
      const Bytes media = frame(1, keyframe, number * 40ms);
      const SegmentId id = (number < 10 ? 1 : 2) * kTermSpan + number;
      out.add(host_now() + 1h, {{id, EventTime{1h + number * 40ms}, keyframe, media.size(), media}, kNever});
      EXPECT_TRUE(out.advance());
    }
    return out.dropped();
  }
};

TEST_F(PlayingAFailover, AnExactSpliceCostsNothing) { EXPECT_EQ(dropped(10, 25), 0); }

TEST_F(PlayingAFailover, AGapIsSkippedUpToTheNextKeyframe) {
  EXPECT_EQ(dropped(13, 25), 12);
  EXPECT_THAT(lines(), ::testing::HasSubstr(skipped_line(2 * kTermSpan + 24, 2 * kTermSpan + 24) +
                                            played_line(2 * kTermSpan + 25, 188)));
}

TEST_F(PlayingAFailover, TheWaitForAKeyframeEndsWithTheExcusedThreeSeconds) {
  EXPECT_EQ(dropped(13, 200), 9 + 75 - 13);
}

}  // namespace
}  // namespace mixcast::testing
