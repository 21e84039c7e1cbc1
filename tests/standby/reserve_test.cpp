#include "standby/reserve.h"

#include <gtest/gtest.h>

#include "lab/source/transport_stream.h"

namespace mixcast::standby {
namespace {

using Splice = Reserve::Splice;

// Three seconds at 30 frames a second, with a keyframe each second.
class Splicing : public ::testing::Test {
 protected:
  [[nodiscard]] Bytes bytes(const Bytes& source, std::size_t from, std::size_t to) const {
    return {source.begin() + std::ptrdiff_t(from), source.begin() + std::ptrdiff_t(to)};
  }
  void read(const Bytes& source, int from, int to) {
    for (const lab::Frame& frame : std::span{frames}.subspan(from, to - from))
      reserve.add({Instant{frame.due}, frame.keyframe, frame.size,
                   bytes(source, frame.offset, frame.offset + frame.size)});
  }
  void publish(int count, std::size_t extra_bytes = 0) {
    for (int i = 0; i < count; ++i) {
      const std::size_t size = frames[i].size + (i + 1 == count ? extra_bytes : 0);
      reserve.note_published({i + 1, EventTime{frames[i].due}, frames[i].keyframe, size,
                              bytes(stream, frames[i].offset, frames[i].offset + size)});
    }
  }
  Splice splice() { return reserve.splice(0s, kLongAgo, true); }

  std::vector<lab::Frame> frames = lab::plan_frames({}, 3s, 1);
  Bytes stream = lab::render_stream(frames, 1);
  Reserve reserve;
};

TEST_F(Splicing, GoesOnWithTheVeryNextPacketEvenInsideAFrame) {
  read(stream, 0, 60);
  publish(40, 3 * kTsPacketBytes);
  ASSERT_EQ(splice(), Splice::kExact);
  EXPECT_EQ(reserve.poll_cut()->media,
            bytes(stream, frames[40].offset + 3 * kTsPacketBytes, frames[41].offset));
}

TEST_F(Splicing, FindsTheSamePicturesInAnotherWrapping) {
  Bytes remuxed = stream;
  for (std::size_t at = 3; at < remuxed.size(); at += kTsPacketBytes)
    remuxed[at] ^= 5;  // Continuity counters.
  for (const lab::Frame& frame : frames)
    remuxed[frame.offset + (frame.keyframe ? 2 * kTsPacketBytes : 0) + 17] ^= 2;  // Timestamps.
  read(remuxed, 0, 60);
  publish(40);
  ASSERT_EQ(splice(), Splice::kExact);
  EXPECT_EQ(reserve.next()->born, Instant{frames[40].due});
}

TEST_F(Splicing, WaitsForInputThatIsBehind) {
  read(stream, 0, 35);
  publish(50);
  EXPECT_EQ(splice(), Splice::kNotYet);
  read(stream, 35, 55);
  ASSERT_EQ(splice(), Splice::kExact);
  EXPECT_EQ(reserve.next()->born, Instant{frames[50].due});
}

TEST_F(Splicing, AnotherEncodersStreamBeginsAtItsNextKeyframe) {
  const Bytes other = lab::render_stream(frames, 2);
  read(other, 0, 50);
  publish(40);
  EXPECT_EQ(splice(), Splice::kNotYet);
  read(other, 50, 70);
  ASSERT_EQ(splice(), Splice::kAtKeyframe);
  EXPECT_EQ(reserve.next()->born, Instant{frames[60].due});
}

}  // namespace
}  // namespace mixcast::standby
