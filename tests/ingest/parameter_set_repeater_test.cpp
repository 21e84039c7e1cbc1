#include "origin/ingest/parameter_set_repeater.h"

#include <gtest/gtest.h>

#include "tests/ingest/rtmp_packer.h"
#include "tests/support/packer.h"

namespace mixcast::testing {
namespace {

CodedClip small_clip() { return encode_clip("-c:v libx264 -preset veryfast -c:a aac"); }

Bytes repeat_sets(const Bytes& stream) {
  ingest::ParameterSetRepeater repeater;
  const Bytes most = repeater.pass(stream);
  return join({most, repeater.flush()});
}

// The bytes of each whole unit, by track.
std::map<int, std::vector<std::vector<Bytes>>> frames_in(const Bytes& stream) {
  std::map<int, std::vector<std::vector<Bytes>>> tracks;
  for (const AccessUnit& unit : read_units(stream)) {
    if (!unit.damaged)
      tracks[unit.pid].push_back(unit.has_slice ? nals_of(unit.bytes, false)
                                                : std::vector<Bytes>{unit.bytes});
  }
  return tracks;
}

TEST(ParameterSetRepeater, AStreamThatHasItsSetsPassesByteForByte) {
  const CodedClip clip = small_clip();
  for (int seed = 0; seed < 100; ++seed) {
    const Bytes stream = Packer{clip, Packing::draw(seed)}.stream();
    ASSERT_TRUE(repeat_sets(stream) == stream) << seed;
  }
}

TEST(ParameterSetRepeater, SetsThatComeOnceReachEveryKeyframeHoweverTheStreamIsPacked) {
  const CodedClip clip = small_clip();
  for (int seed = 0; seed < 200; ++seed) {
    Packing packing = Packing::draw(seed);
    packing.sets = Packing::Sets::kInKeyframes;
    const auto wanted = frames_in(Packer{clip, packing}.stream());
    ASSERT_EQ(wanted.at(packing.video_pid).size(), 90);
    packing.sets = Packing::Sets::kOnce;
    EXPECT_TRUE(frames_in(repeat_sets(Packer{clip, packing}.stream())) == wanted) << seed;
  }
}

}  // namespace
}  // namespace mixcast::testing
