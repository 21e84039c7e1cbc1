#include "roles/ingest.h"

#include <gmock/gmock.h>

#include "tests/support/packets.h"
#include "tests/support/scratch.h"

namespace mixcast::testing {
namespace {

using ::testing::HasSubstr;

class Ingesting : public ::testing::Test {
 protected:
  // A tenth of a second's input, for an origin that is not ready.
  void write(const Bytes& bytes) {
    ASSERT_EQ(::write(source.writing.get(), bytes.data(), bytes.size()), std::ssize(bytes));
    outcome = ingest.advance(now, true).and_then([&] { return ingest.advance(now += 100ms, false); });
  }
  void close() {
    source.writing = Fd{};
    outcome = ingest.advance(now, true);
  }

  Pipe source = Pipe::open();
  Instant now{1h};
  Ingest ingest{now, source.reading.get()};
  Result<> outcome;
};

TEST_F(Ingesting, AMinuteOfInputWaitsForTheOrigin) {
  write(keyframe(3));
  for (int i = 0; i < 600; ++i) write(frame(1));

  EXPECT_EQ(ingest.poll_cut().value().media, keyframe(3));
  for (int i = 0; i < 600; ++i) ASSERT_EQ(ingest.poll_cut().value().media, frame(1));
}

TEST_F(Ingesting, BeyondItsBoundTheSourceHasToWait) {
  write(keyframe(3));
  const Bytes large = frame(300);
  std::size_t written = 0;
  for (; ingest.interest().fd >= 0 && written < 64U << 20; written += large.size()) write(large);
  EXPECT_LT(written, 33U << 20);

  EXPECT_EQ(ingest.poll_cut().value().media, keyframe(3));
  while (const auto cut = ingest.poll_cut()) written -= cut->size;
  EXPECT_LE(written, large.size());
  EXPECT_GE(ingest.interest().fd, 0);
}

TEST_F(Ingesting, ABacklogIsCutByItsDatesWithNothingLeftOut) {
  write(keyframe(3));
  for (int i = 0; i < 9; ++i) write(frame(1));
  while (ingest.has_cut()) std::ignore = ingest.poll_cut();

  const Instant paused = now;
  Bytes backlog;
  for (int i = 0; i < 30; ++i) backlog = join({backlog, frame(1)});
  now += 3s;
  ASSERT_EQ(::write(source.writing.get(), backlog.data(), backlog.size()), std::ssize(backlog));
  ASSERT_TRUE(ingest.advance(now, true));
  close();

  Bytes media;
  while (const auto cut = ingest.poll_cut()) {
    EXPECT_EQ(cut->born, paused + 100ms * (media.size() / kTsPacketBytes));
    EXPECT_LE(cut->size, 10 * kTsPacketBytes);
    media = join({media, cut->media});
  }
  EXPECT_EQ(media, backlog);
}

TEST_F(Ingesting, AFewBytesOfTextAreNotTs) {
  write({'h', 'i'});
  close();
  EXPECT_THAT(outcome.error(), HasSubstr("not MPEG-TS"));
}

TEST_F(Ingesting, InputWithoutAKeyframeIsAnError) {
  write(join({tables(), frame(5)}));
  close();
  EXPECT_THAT(outcome.error(), HasSubstr("no keyframe"));
}

TEST_F(Ingesting, WhatCameBeforeBadInputIsKept) {
  write(join({keyframe(3), noise(5'000, 1)}));
  EXPECT_THAT(outcome.error(), HasSubstr("not MPEG-TS"));
  EXPECT_EQ(ingest.poll_cut().value().media, keyframe(3));
}

}  // namespace
}  // namespace mixcast::testing
