#include <gmock/gmock.h>

#include "origin/ingest.h"
#include "platform/os/pipe.h"
#include "tests/support/packets.h"

namespace mixcast::testing {
namespace {

using enum ConnectionMark::Kind;

class Connections : public ::testing::Test {
 protected:
  Connections() {
    ingest.keep_marks([this](const ConnectionMark& mark) { marks.push_back(mark); });
  }

  // And a tenth of a second passes.
  void write(const Bytes& bytes) {
    ASSERT_TRUE(write_all(source.writing.get(), bytes));
    ASSERT_TRUE(ingest.advance(now, true));
    wait(100ms);
  }
  void wait(Duration span) {
    for (const Instant until = now + span; now < until;) ASSERT_TRUE(ingest.advance(now += 10ms, false));
  }
  [[nodiscard]] Bytes mark(ConnectionMark::Kind kind) const { return ConnectionMark{kind, now}.packet(); }
  Bytes picture(Duration time, bool is_key = false) {
    Bytes bytes = frame(1, is_key, time);
    bytes[3] |= ++counter % 16;
    return is_key ? join({tables(), bytes}) : bytes;
  }
  // Returns what it has sent.
  Bytes send(Duration from, Duration to, bool begins_with_key = true) {
    Bytes all;
    for (Duration time = from; time < to; time += 100ms) {
      const Bytes next = picture(time, begins_with_key && time == from);
      all = join({all, next});
      write(next);
    }
    return all;
  }
  Bytes taken() {
    Bytes all;
    while (const auto cut = ingest.poll_cut()) all = join({all, cut->media});
    return all;
  }

  Pipe source = Pipe::open();
  Instant now{1h};
  Ingest ingest{now, source.reading.get()};
  std::vector<ConnectionMark> marks;
  int counter = 0;
};

TEST_F(Connections, MarksAreTakenOutAndTellTheirPlace) {
  const Instant began = now;
  write(mark(kBegan));
  const Bytes first = send(0s, 1s);
  const Bytes last = picture(1s);
  const Bytes next = picture(0s, true);
  write(join({last, mark(kLeft), mark(kBegan), next}));

  EXPECT_EQ(taken(), join({first, last, next}));
  ASSERT_EQ(marks.size(), 3);
  EXPECT_EQ(marks[0].at, began);
  EXPECT_EQ(marks[0].place, TakeOffset{ingest.take_id()});
  EXPECT_EQ(marks[1].kind, kLeft);
  EXPECT_EQ(marks[1].place.offset, first.size() + last.size());
  EXPECT_EQ(marks[2].place, marks[1].place);
}

TEST_F(Connections, AnEncoderThatSentNothingIsNoError) {
  write(join({mark(kBegan), mark(kLeft)}));
  source.writing = {};
  EXPECT_TRUE(ingest.advance(now, true));
}

TEST_F(Connections, TheVideoOfEachEncoderBeginsAtAKeyframeAndItsSoundAtOnce) {
  const Bytes first = send(10s, 12s);
  write(join({mark(kLeft), mark(kBegan), packet(kVideoPid), sound()}));
  send(2s, 3s, false);
  const Bytes second = send(3s, 4s);
  wait(1s);

  EXPECT_EQ(taken(), join({first, sound(), second}));
  std::string warnings;
  while (const auto warning = ingest.poll_warning()) warnings += *warning;
  EXPECT_THAT(warnings, ::testing::HasSubstr("left out 10 pictures"));
}

TEST_F(Connections, AStreamThatGoesOnAfterAReconnectKeepsAllItsPictures) {
  const Bytes first = send(10s, 12s);
  write(join({mark(kLeft), mark(kBegan)}));
  const Bytes second = send(12100ms, 13s, false);
  EXPECT_EQ(taken(), join({first, second}));
}

TEST_F(Connections, AnOpeningIsNotDatedByAStallInTheBreakBeforeIt) {
  send(10s, 14s);
  write(mark(kLeft));
  wait(8s);
  now += 400ms;
  wait(4s);
  taken();
  const Instant connected = now;
  write(mark(kBegan));
  for (int index = 0; index < 10; ++index)
    write_all(source.writing.get(), picture(index * 100ms, index == 0));
  send(1s, 8s, false);
  EXPECT_GE(ingest.poll_cut().value().born, connected);
}

TEST_F(Connections, WhatWaitedForTheLastEncoderToLeaveIsAsOldAsItIs) {
  send(10s, 14s);
  taken();
  const Instant connected = now;
  const Bytes began = mark(kBegan);
  wait(2s);
  write_all(source.writing.get(), began);
  for (int index = 0; index < 20; ++index)
    write_all(source.writing.get(), picture(index * 100ms, index == 0));
  send(2s, 8s, false);
  EXPECT_LE(abs(ingest.poll_cut().value().born - connected), 150ms);
}

}  // namespace
}  // namespace mixcast::testing
