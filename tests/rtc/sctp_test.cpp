#include "protocol/webrtc/sctp.h"

#include <gmock/gmock.h>

#include "tests/rtc/packets.h"

namespace mixcast::rtc {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SctpTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kFirst = 0xffff'fffe;  // So that the numbers wrap.

  SctpTest() {
    receive(init_packet(kFirst));
    sent.clear();
  }

  bool receive(Bytes packet) {
    return sctp.handle_packet(
        packet, send, [&](ByteSpan message) { delivered.emplace_back(message.begin(), message.end()); });
  }

  Sctp sctp;
  std::vector<TestChunk> sent;
  std::vector<Bytes> delivered;
  const Sctp::Send send = [this](ByteView packet) {
    EXPECT_LE(packet.size(), 1280 - 48 - 37);  // IPv6, UDP and DTLS.
    std::ranges::copy(chunks_of(packet), std::back_inserter(sent));
  };
};

TEST_F(SctpTest, TheBrowserIsNeverToldOfALoss) {
  receive(data_packet(kFirst + 3, Bytes{3}));
  receive(data_packet(kFirst + 1, Bytes{1}));
  sctp.acknowledge(send);
  sctp.acknowledge(send);
  EXPECT_THAT(delivered, ElementsAre(Bytes{3}, Bytes{1}));
  ASSERT_EQ(sent.size(), 1);
  EXPECT_EQ(sent[0].type, kSackChunk);
  EXPECT_EQ(sent[0].first_word(), kFirst + 3);
}

TEST_F(SctpTest, PiecesAreJoinedInAnyOrderAndNeverAcrossAGap) {
  receive(data_packet(kFirst, Bytes{9}, kFirstPiece));
  receive(data_packet(kFirst + 2, Bytes{9}, kLastPiece));
  receive(data_packet(kFirst + 5, Bytes{3}, kLastPiece));
  receive(data_packet(kFirst + 3, Bytes{1}, kFirstPiece));
  EXPECT_THAT(delivered, IsEmpty());
  receive(data_packet(kFirst + 4, Bytes{2}, kMiddlePiece));
  EXPECT_THAT(delivered, ElementsAre(Bytes{1, 2, 3}));
}

TEST_F(SctpTest, AMessageLongerThanADatagramIsDropped) {
  receive(data_packet(kFirst, Bytes(kMaxDatagram), kFirstPiece));
  receive(data_packet(kFirst + 1, Bytes(1), kLastPiece));
  receive(data_packet(kFirst + 2, Bytes(kMaxDatagram + 1)));
  EXPECT_THAT(delivered, IsEmpty());
}

TEST_F(SctpTest, EveryDatagramFitsItsPacketsAndArrivesWhole) {
  for (std::size_t size = 1; size <= kMaxDatagram; ++size) {
    receive(data_packet(kFirst, Bytes{0}));  // So that an acknowledgement wants to ride along.
    sent.clear();
    const Bytes message(size, static_cast<std::uint8_t>(size));
    sctp.send_message(message, send);
    for (const TestChunk& chunk : std::exchange(sent, {}))
      receive(sctp_packet(chunk.type, chunk.flags, {}, chunk.value));
    ASSERT_EQ(delivered.back(), message);
  }
}

TEST_F(SctpTest, TheBrowserIsToldToGiveUpOnWhatItMissesButNotOnWhatItHolds) {
  for (int i = 0; i < 9; ++i) sctp.send_message(Bytes{1}, send);
  sent.clear();
  receive(sctp_packet(kSackChunk, 0, {2, 0, 2 << 16, 2 << 16 | 3, 6 << 16 | 7}));  // It has 1-2, 4-5 and 8-9.
  sctp.send_message(Bytes{1}, send);
  EXPECT_EQ(sent.at(0).type, kForwardTsnChunk);
  EXPECT_EQ(sent.at(0).first_word(), 7);
}

TEST_F(SctpTest, AChunkThatRunsPastItsPacketIsRefused) {
  Bytes packet = data_packet(kFirst, Bytes(8));
  packet.pop_back();
  EXPECT_FALSE(receive(packet));
  EXPECT_THAT(delivered, IsEmpty());
}

}  // namespace
}  // namespace mixcast::rtc
