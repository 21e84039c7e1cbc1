// What a browser sends inside DTLS. Whatever comes out fits a datagram, and a packet draws at most two.
#include "protocol/webrtc/sctp.h"

#include "fuzz/harness/pieces.h"
#include "tests/rtc/packets.h"

using namespace mixcast;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  rtc::Sctp sctp;
  std::vector<Bytes> packets = fuzz::pieces_of({data, size});
  if (size % 4 != 0) packets.insert(packets.begin(), rtc::init_packet(0));
  for (Bytes& packet : packets) {
    int replies = 0;
    const auto send = [](ByteView out) { MIXCAST_CHECK(out.size() <= rtc::kMaxSctpPacket); };
    sctp.handle_packet(
        packet, [&](ByteView) { MIXCAST_CHECK(++replies <= 2); },
        [&](ByteSpan message) {
          MIXCAST_CHECK(!message.empty() && message.size() <= kMaxDatagram);
          sctp.send_message(message, send);
        });
    if (packet.size() % 2 == 0) sctp.acknowledge(send);
  }
  return 0;
}
