#include "protocol/coding/generation.h"

#include <gtest/gtest.h>

namespace mixcast::coding {
namespace {

// Blocks, and the bytes in each. Short rows take another path through the kernels.
class Coding : public testing::TestWithParam<std::tuple<int, int>> {
 protected:
  Coding() {
    for (std::uint8_t& byte : blocks_) byte = static_cast<std::uint8_t>(random_.next());
  }

  template <typename Holder>
  Bytes mix_of(const Holder& holder) {
    Bytes row(shape_.row_bytes());
    holder.mix(random_, row);
    return row;
  }
  bool solves(const Generation& generation) const {
    Bytes solved(shape_.total_bytes());
    generation.solve(solved);
    return std::equal(solved.begin(), solved.end(), blocks_.begin());
  }

  Random random_{7};
  Shape shape_{std::get<0>(GetParam()), static_cast<std::size_t>(std::get<1>(GetParam()))};
  Bytes blocks_ = Bytes(shape_.total_bytes() + kMinRowBytes);
  Source source_{shape_, blocks_.data()};
};

TEST_P(Coding, DecodesThroughRelaysThatMixBeforeTheyCanDecode) {
  Generation first{shape_};
  Generation second{shape_};
  Generation last{shape_};
  while (last.deficit() > 0) {
    if (!first.add(mix_of(source_))) continue;
    // A mix always carries the newest row, so no hop wastes a packet.
    ASSERT_TRUE(second.add(mix_of(first)));
    ASSERT_TRUE(last.add(mix_of(second)));
  }
  EXPECT_TRUE(solves(last));
}

TEST_P(Coding, ARelayCannotGiveMoreThanItsRank) {
  Generation relay{shape_};
  while (relay.rank() < (shape_.blocks + 1) / 2) relay.add(mix_of(source_));

  Generation receiver{shape_};
  for (int i = 0; i < 3 * shape_.blocks; ++i) receiver.add(mix_of(relay));
  EXPECT_EQ(receiver.rank(), relay.rank());
}

TEST_P(Coding, DecodesPlainBlocksInAnyOrder) {
  Generation generation{shape_};
  Bytes row(shape_.row_bytes());
  for (int block = shape_.blocks; block-- > 0;) {
    source_.systematic(block, row);
    EXPECT_TRUE(generation.add(row));
    EXPECT_FALSE(generation.add(row));
  }
  EXPECT_TRUE(solves(generation));
}

TEST_P(Coding, OneWrongBitSpoilsTheSolutionAndIsFoundAfterwards) {
  Bytes bad = mix_of(source_);
  bad.back() ^= 1;
  Generation generation{shape_};
  generation.add(bad);
  while (generation.deficit() > 0) generation.add(mix_of(source_));

  EXPECT_FALSE(solves(generation));
  for (int i = 0; i < shape_.blocks; ++i) EXPECT_EQ(source_.explains(generation.row(i)), i != 0);
}

INSTANTIATE_TEST_SUITE_P(Shapes, Coding,
                         testing::Combine(testing::Values(1, 7, 33, kMaxBlocks),
                                          testing::Values(2, 65, 1330)));

}  // namespace
}  // namespace mixcast::coding
