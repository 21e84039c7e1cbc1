// How the origin dates the input of a source that stalls.
#include <gmock/gmock.h>

#include "tests/roles/ingesting.h"
#include "tests/support/packets.h"

namespace mixcast::testing {
namespace {

using ::testing::HasSubstr;

// A source of 25 frames a second, each of one packet, whose timestamps run at some speed.
class Stalling : public Ingesting, public ::testing::WithParamInterface<double> {
 protected:
  Stalling() {
    send(keyframe(1));
    run_live(3s);
    births();
  }
  void send(const Bytes& bytes) {
    ASSERT_EQ(::write(source.writing.get(), bytes.data(), bytes.size()), std::ssize(bytes));
    ASSERT_TRUE(ingest.advance(now, true));
  }
  void wait(Duration span) {
    for (const Instant until = now + span; now < until;) ASSERT_TRUE(ingest.advance(now += 5ms, false));
  }
  Bytes next_frame() { return counted(frame(1, false, from_ms(GetParam() * to_ms(stream_time += 40ms)))); }
  void run_live(Duration span) {
    for (const Instant until = now + span; now < until; wait(40ms)) send(next_frame());
  }
  // Of each frame since the last call: that of its cut.
  std::vector<Instant> births() {
    std::vector<Instant> all;
    while (const auto cut = ingest.poll_cut()) all.insert(all.end(), cut->size / kTsPacketBytes, cut->born);
    return all;
  }
  void expect_births(Instant first, std::size_t count, Duration tolerance = 150ms) {
    const std::vector<Instant> all = births();
    ASSERT_EQ(all.size(), count);
    for (std::size_t i = 0; i < count; ++i) ASSERT_LE(abs(all[i] - (first + 40ms * int(i))), tolerance) << i;
  }

  Duration stream_time = 10s;
};
INSTANTIATE_TEST_SUITE_P(TimestampSpeed, Stalling, ::testing::Values(1.0, 0.0, 1.0 / 90, 2.0));

TEST_P(Stalling, ABurstIsDatedWhenItWasDueAndTheStallIsNamed) {
  const Instant stalled = now;
  wait(4s);
  for (int i = 0; i < 100; ++i) send(next_frame());
  run_live(1s);
  expect_births(stalled, 125);
  EXPECT_THAT(ingest.poll_warning().value_or(""), HasSubstr("the encoder stalled for 4.0 s"));
}

TEST_P(Stalling, ASourceThatGoesOnWithoutCatchingUpLosesNoFrame) {
  for (const Duration jump : {0s, 4s, -9s}) {  // It lost time, dropped frames, or was restarted.
    wait(4s);
    stream_time += jump;
    const Instant resumed = now;
    run_live(2s);
    expect_births(resumed, 50);
  }
  EXPECT_FALSE(ingest.poll_warning());
}

TEST_P(Stalling, AKeyframeAfterALongSilenceIsNotDatedByAStallOfItsReader) {
  wait(5s);
  now += 1s;
  wait(3min);
  const Instant resumed = now;
  send(join({tables(), frame(5, true, from_ms(GetParam() * to_ms(stream_time += 40ms)))}));
  wait(40ms);
  run_live(7s);
  const Cut first = ingest.poll_cut().value();
  EXPECT_TRUE(first.keyframe);
  EXPECT_EQ(first.born, resumed);
}

TEST_P(Stalling, AKeyframeWhoseDateIsInDoubtKeepsItsTables) {
  wait(4s);
  const Bytes key = join({tables(), frame(1, true, from_ms(GetParam() * to_ms(stream_time += 40ms)))});
  send(key);
  wait(40ms);
  run_live(2s);
  const Cut first = ingest.poll_cut().value();
  EXPECT_TRUE(first.keyframe);
  EXPECT_TRUE(std::ranges::equal(ByteView{first.media}.first(std::min(key.size(), first.size)), key));
}

TEST_P(Stalling, ASourceThatAlwaysWritesInLumpsIsNotStalling) {
  for (int lump = 0; lump < 10; ++lump) {
    births();
    for (int i = 0; i < 15; ++i) send(next_frame());
    wait(600ms);
  }
  EXPECT_THAT(births(), ::testing::Each(now - 600ms));
}

}  // namespace
}  // namespace mixcast::testing
