#include "origin/export/splitter.h"

#include <gtest/gtest.h>

#include "tests/support/packets.h"

namespace mixcast::testing {
namespace {

// How long three pictures last that come 2 s apart. The continuity counter rises by `counted` from each to
// the next.
Duration length_of_slides(int counted, Duration stamps_apart = 2s) {
  Splitter splitter;
  for (int slide = 0; slide < 3; ++slide) {
    Bytes picture = frame(1, true, slide * stamps_apart);
    picture[3] |= slide * counted;
    const Segment segment{.id = SegmentId{10} + slide,
                          .born = EventTime{slide * 2s},
                          .keyframe = true,
                          .media = join({tables(), picture})};
    EXPECT_TRUE(splitter.add(segment));
  }
  const ByteView pictures = ByteView{splitter.tracks().back().output}.last(3 * kTsPacketBytes);
  const std::int64_t ticks = TsPacket{pictures.last(kTsPacketBytes)}.dts().value() -
                             TsPacket{pictures.first(kTsPacketBytes)}.dts().value();
  return Duration{1s} * ticks / kTsTicksPerSecond;
}

TEST(Splitter, SlidesKeepTheirTimeButBreaksAreClosedUp) {
  EXPECT_EQ(length_of_slides(1), 4s);
  EXPECT_LT(length_of_slides(3), 1s) << "packets are missing";
  EXPECT_LT(length_of_slides(1, 1h), 1s) << "only the timestamps leap";
}

}  // namespace
}  // namespace mixcast::testing
