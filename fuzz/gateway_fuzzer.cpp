// STUN and DTLS from an address that never proves itself: it leaves no state, and draws no more than it
// sends.
#include "protocol/webrtc/gateway.h"

#include "edge/tracker/tracker.h"
#include "fuzz/harness/pieces.h"

using namespace mixcast;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  // They live on, since OpenSSL takes a millisecond to start.
  static Instant now{1h};
  static Tracker tracker{now, real_crypto(), {.max_viewers = 64}, {}};
  static rtc::Gateway gateway{tracker, real_crypto(), 64, {}};

  const Address from = size % 2 == 0 ? Address::v4(1, 1) : Address{{0x20, 1}, 1};
  for (Bytes& datagram : fuzz::pieces_of({data, size})) {
    if (datagram.size() > kMaxDatagram) continue;
    now += 10ms;
    gateway.handle_datagram(now, {from, datagram, now});
    std::size_t drawn = 0;
    std::array<std::uint8_t, kMaxDatagram> buffer;
    while (const auto transmit = gateway.poll_transmit(now, buffer)) drawn += transmit->size;
    MIXCAST_CHECK(drawn <= datagram.size() && gateway.channels() == 0);
  }
  return 0;
}
