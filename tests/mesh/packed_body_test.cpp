#include <gtest/gtest.h>

#include "media/ts_packing.h"
#include "protocol/mesh/segments/layout.h"

namespace mixcast {
namespace {

class PackedBody : public testing::Test {
 protected:
  PackedBody() {
    Random random{1};
    for (int packet = 0; packet < 40; ++packet) {
      for (const int byte : {0x47, 1, 0, 0x10 | (packet % 16)}) segment_.media.push_back(byte);
      for (int i = 0; i < 184; ++i) segment_.media.push_back(packet < 20 ? random.next() : 0xff);
    }
    segment_.size = segment_.media.size();
  }

  [[nodiscard]] Body sign(const Channel& channel, const Segment& segment) const {
    return Body::sign(channel, key_,
                      {.id = 7, .size = static_cast<std::uint16_t>(channel.coded_size(segment))}, segment,
                      {});
  }
  static Bytes blocks_of(const Channel& channel, const Body& body) {
    const coding::Shape shape = channel.stored_shape(body.header());
    Bytes blocks;
    for (Bytes row(shape.row_bytes()); blocks.size() < shape.total_bytes();) {
      body.source().systematic(static_cast<int>(blocks.size() / shape.block_bytes), row);
      blocks.insert(blocks.end(), row.begin() + shape.blocks, row.end());
    }
    return blocks;
  }
  static std::optional<Body> receive(const Channel& channel, const wire::SegmentHeader& header,
                                     Bytes blocks) {
    const coding::Shape shape = channel.stored_shape(header);
    blocks.resize(shape.total_bytes() + coding::kMinRowBytes);
    coding::Generation rows{shape};
    for (Bytes row(shape.row_bytes()); rows.deficit() > 0; rows.add(row))
      coding::Source{shape, blocks.data()}.systematic(rows.rank(), row);
    return Body::verify(channel, header, rows);
  }

  const EventKey key_ = real_crypto().event_key({});
  const Channel channel_{real_crypto(), key_.channel};
  Segment segment_{.id = 7};
};

TEST_F(PackedBody, TheMeshCarriesLessAndTheViewerPlaysAll) {
  const Body sent = sign(channel_, segment_);
  EXPECT_LE(sent.header().size, 20 * 184 + 16);
  const auto got = receive(channel_, sent.header(), blocks_of(channel_, sent));
  ASSERT_TRUE(got);
  EXPECT_TRUE(std::ranges::equal(got->media(), segment_.media));
  EXPECT_EQ(got->index().versions.at(0).size, segment_.size);
}

TEST_F(PackedBody, ItIsPlainOverHttpAndGivesTheSameBlocksAgain) {
  const Body sent = sign(channel_, segment_);
  Reader in{sent.whole()};
  EXPECT_EQ(Reader{sent.whole().subspan(6)}.u16(), segment_.size);
  EXPECT_TRUE(std::ranges::equal(sent.whole().subspan(23, segment_.size), segment_.media));
  const auto got = Body::read(channel_, in);
  ASSERT_TRUE(got);
  EXPECT_EQ(got->header(), sent.header());
  EXPECT_EQ(blocks_of(channel_, *got), blocks_of(channel_, sent));
}

TEST_F(PackedBody, AnotherFormOfTheSameMediaIsPoison) {
  const Body sent = sign(channel_, segment_);
  // One byte more of the filler is spelled out, and its run is one shorter.
  Bytes other = pack_ts(segment_.media);
  ++other[8];
  --other[other.size() - 2];
  other.insert(other.end() - 2, 0xff);
  ASSERT_EQ(unpack_ts(other), segment_.media);

  wire::SegmentHeader header = sent.header();
  ++header.size;
  const Bytes honest = blocks_of(channel_, sent);
  Bytes blocks(shape_of(header).total_bytes());
  copy_bytes(ByteView{honest}.first(kManifestBytes), blocks);
  copy_bytes(other, ByteSpan{blocks}.subspan(kManifestBytes));
  copy_bytes(ByteView{honest}.last(sizeof(Signature)), ByteSpan{blocks}.last(sizeof(Signature)));
  EXPECT_FALSE(receive(channel_, header, blocks));

  header.size = segment_.size;
  const ByteView plain = sent.whole().subspan(wire::kSegmentHeaderBytes);
  EXPECT_FALSE(receive(channel_, header, {plain.begin(), plain.end()}));
}

TEST_F(PackedBody, MediaThatWouldGrowStaysPlain) {
  segment_.media.resize(segment_.size = 188);
  const Body sent = sign(channel_, segment_);
  EXPECT_EQ(sent.header().size, 188);
  EXPECT_TRUE(receive(channel_, sent.header(), blocks_of(channel_, sent)));
}

TEST_F(PackedBody, ASimulationSavesWhatPicturesWithoutFillerDo) {
  segment_.media.resize(segment_.size = std::size_t{20} * 188);
  const Channel simulated{real_crypto(), key_.channel, true};
  const Body sent = sign(simulated, {.id = 7, .size = segment_.size});
  EXPECT_EQ(sent.header().size, channel_.coded_size(segment_));
  Bytes blocks = blocks_of(simulated, sent);
  EXPECT_EQ(receive(simulated, sent.header(), blocks).value().size(), segment_.size);
  blocks[kManifestBytes + 4] ^= 1;
  EXPECT_FALSE(receive(simulated, sent.header(), blocks));
}

}  // namespace
}  // namespace mixcast
