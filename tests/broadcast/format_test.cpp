#include <gmock/gmock.h>

#include "media/input_format.h"
#include "origin/control/verdict.h"
#include "tests/support/packed_segments.h"

namespace mixcast::testing {
namespace {

TEST(Format, KeyframesThatAreNoIdrFramesCountOnlyIfNoneHasComeForLong) {
  FormatSniffer sniffer;
  const auto is_open_after = [&](int second, std::uint8_t slice) {
    Bytes picture = frame(1, true, second * 1s);
    std::ranges::copy(Bytes{0, 0, 1, slice}, &picture[20]);
    sniffer.add({.born = EventTime{second * 1s}, .media = join({tables(), picture})});
    return sniffer.format().open_gops;
  };
  for (int second = 0; second <= 24; ++second) EXPECT_FALSE(is_open_after(second, second % 8 == 0 ? 5 : 1));
  for (int second = 25; second < 40; ++second) EXPECT_EQ(is_open_after(second, 1), second > 35);
  EXPECT_FALSE(is_open_after(40, 5));
}

// What the control room says after each second of the stream.
std::vector<Verdict> verdicts_on(const std::vector<Segment>& segments) {
  FormatSniffer sniffer;
  Judge judge;
  std::vector<Verdict> verdicts;
  for (const Segment& segment : segments) {
    if ((segment.born - segments.front().born) / 1s > std::ssize(verdicts))
      verdicts.push_back(judge.weigh(advise({.format = sniffer.format()}), true));
    sniffer.add(segment);
  }
  return verdicts;
}

TEST(Format, EveryLegalPackingIsGreen) {
  const CodedClip clip = encode_clip("-c:v libx264 -c:a aac", 4);
  for (int seed = 0; seed < 50; ++seed) {
    const auto verdicts = verdicts_on(segments_of(Packer{clip, Packing::draw(seed)}.packets()));
    ASSERT_GE(verdicts.size(), 3);
    for (const Verdict& verdict : verdicts) ASSERT_EQ(verdict.badge, "On air") << seed;
  }
}

TEST(Format, AKeyframeWithoutParameterSetsIsRedAtOnceAndNamesTheSetting) {
  const Packer packer{encode_clip("-c:v libx264 -c:a aac"), {.sets = Packing::Sets::kOnce}};
  const Verdict verdict = verdicts_on(segments_of(packer.packets())).at(1);
  EXPECT_EQ(verdict.state, "failing");
  EXPECT_THAT(verdict.ailment.value(), ::testing::HasSubstr("config-interval=-1"));
}

TEST(Format, AudioThatStopsIsNamedWithinThreeSeconds) {
  CodedClip clip = encode_clip("-c:v libx264 -c:a aac", 5);
  clip.audio.resize(47);
  const auto verdicts = verdicts_on(segments_of(Packer{clip, {}}.packets()));
  EXPECT_EQ(verdicts.at(1).badge, "On air");
  EXPECT_EQ(verdicts.at(3).badge, "No audio");
}

TEST(Format, TablesWithWrongCrcsAreRedWithinThreeSeconds) {
  auto packets = Packer{encode_clip("-c:v libx264 -c:a aac", 4), {}}.packets();
  for (Packer::Timed& each : packets) each.packet[8] ^= TsPacket{each.packet}.pid() == kPmtPid ? 1 : 0;
  EXPECT_EQ(verdicts_on(segments_of(packets)).at(2).badge, "No program tables");
}

}  // namespace
}  // namespace mixcast::testing
