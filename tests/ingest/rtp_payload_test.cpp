#include "origin/ingest/rtp_payload.h"

#include <gtest/gtest.h>

#include "media/ts_framer.h"
#include "tests/support/packets.h"

namespace mixcast::ingest {
namespace {

Bytes payload_of(const Bytes& datagram) {
  const ByteView payload = without_rtp_header(datagram);
  return {payload.begin(), payload.end()};
}

TEST(RtpPayload, TheHeaderAloneTellsWhereThePacketsAre) {
  const Bytes plain{0x80, 33, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0};
  // With padding, a contributing source and an extension.
  const Bytes rich{0xb1, 33, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 2, 3, 4, 0xbe, 0xde, 0, 1, 5, 6, 7, 8};
  for (const std::size_t stride : kTsStrides) {
    for (std::size_t count = 1; count <= 7; ++count) {
      const Bytes packets(count * stride, kTsSyncByte);
      EXPECT_EQ(payload_of(packets), packets);
      EXPECT_EQ(payload_of(testing::join({plain, packets})), packets);
      EXPECT_EQ(payload_of(testing::join({rich, packets, {0, 0, 0, 4}})), packets);
    }
  }
}

TEST(RtpPayload, NeitherADynamicTypeNorAFalseBitForPaddingLeavesTheHeaderIn) {
  const Bytes packets(7 * kTsPacketBytes, kTsSyncByte);
  for (const Bytes& start : {Bytes{0x80, 96}, Bytes{0xa0, 33}})
    EXPECT_EQ(payload_of(testing::join({start, {0, 0, 0, 0, 0, 0, 0x12, 0x34, 0x47, 0x56}, packets})),
              packets);
}

TEST(RtpPayload, AHeaderAndThreePacketsDoNotPassForThreeOfM2ts) {
  const Bytes packets(3 * kTsPacketBytes, kTsSyncByte);
  EXPECT_EQ(payload_of(testing::join({{0x80, 33, 0, 0, 0x47, 0, 0, 0, 0, 0, 0, 0}, packets})), packets);
}

}  // namespace
}  // namespace mixcast::ingest
