#include "origin/export/splitter.h"

#include <gtest/gtest.h>

#include "origin/export/remux.h"
#include "tests/support/packed_segments.h"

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
    splitter.add(segment);
  }
  splitter.finish();
  const std::vector<Splitter::Unit> units = splitter.take_units();
  const std::int64_t ticks = units.at(2).dts + units.at(2).shift - units.at(0).dts - units.at(0).shift;
  return Duration{1s} * ticks / kTsTicksPerSecond;
}

Remux plan_of(const Bytes& media) {
  return Remux::plan([&](const SegmentVisitor& visit) { return visit({.keyframe = true, .media = media}); },
                     {})
      .value();
}

TEST(Splitter, SlidesKeepTheirTimeButBreaksAreClosedUp) {
  EXPECT_EQ(length_of_slides(1), 4s);
  EXPECT_LT(length_of_slides(3), 1s) << "packets are missing";
  EXPECT_LT(length_of_slides(1, 1h), 1s) << "only the timestamps leap";
}

TEST(Splitter, TakesTheFirstProgramAndNamesTheOthers) {
  const Scratch folder;
  put(folder / "one.ts", encode_clip("-c:v libx264 -c:a aac", 1).muxed);
  run_ffmpeg(folder, "-i one.ts -map 0 -map 0 -c copy -program st=0:st=1 -program st=2:st=3 two.ts");
  const Remux remux = plan_of(contents(folder / "two.ts"));

  ASSERT_EQ(remux.tracks().size(), 2);
  EXPECT_EQ(remux.tracks().front().stamped, 30);
  EXPECT_EQ(remux.passed_over(), std::set<std::string>{"program 2"});
  EXPECT_TRUE(remux.holes().empty());
}

TEST(Splitter, NamesCuesAndMetadataApartFromTracksOfAnUnknownKind) {
  const Bytes pmt =
      with_crc({2,    0xb0, 33, 0,    1, 0xc1, 0,    0,  0xe1, 0, 0xf0, 0,    0x1b, 0xe1, 0, 0xf0, 0,  //
                0x86, 0xe0, 50, 0xf0, 0, 0x15, 0xe0, 51, 0xf0, 0, 0x06, 0xe0, 52,   0xf0, 0});
  const Bytes media =
      join({tables(), table_packet(kPmtPid, pmt), frame(1, true), packet(50, {0, 0xfc, 0x30, 0}),
            packet(51, {0, 0, 1, 0xbd}), packet(52, {0, 0, 1, 0xbd})});
  const Remux remux = plan_of(media);

  EXPECT_EQ(remux.passed_over(), (std::set<std::string>{"SCTE-35 on PID 50", "timed metadata on PID 51"}));
  EXPECT_EQ(remux.holes(),
            std::vector<std::string>{"PID 52 is left out, being neither known picture nor sound"});
}

}  // namespace
}  // namespace mixcast::testing
