#pragma once

#include <cstdint>
#include <optional>

#include "base/address.h"
#include "base/units.h"

// What we need of SRT and libsrt has no call for. We get at its packets by standing in for sendmsg() and
// recvmsg(). See journal/srt-senders.md.
//
// libsrt runs with timed delivery and dropping off, since both lose video that the archive is owed. But gosrt
// refuses a listener without them. So every handshake's answer is changed to say that they are on as asked,
// with a latency so long that no sender drops a packet.
namespace mixcast::ingest {

// For the encoder that is publishing. There is one tap at a time. While it lives, libsrt is made to go on
// past any packet that the encoder will never resend: see SrtHoleJudge. And the encoder is kept from swamping
// its own line: see SrtWindow.
class SrtTap {
 public:
  // `socket` is libsrt's number for the connection.
  SrtTap(const Address& encoder, int socket, std::uint32_t first_packet, bool dropping);
  SrtTap(const SrtTap&) = delete;
  ~SrtTap();

  // Asks for a packet that libsrt does not know to be missing, since no later one has come. An encoder that
  // has not sent that packet hangs up. So ask only one that is about to be dropped.
  static void ask_for(std::int64_t packet_number);
  // Every few milliseconds while nothing comes.
  static void tend();
  // libsrt waits for no packet before this one.
  [[nodiscard]] static std::uint32_t acknowledged();
};

struct SrtWishes {
  Duration latency{};
  bool dropping = true;  // Its `tlpktdrop` option.
};

// What a caller asks for, while libsrt's listener callback runs for its handshake.
[[nodiscard]] SrtWishes wishes_of_caller();

}  // namespace mixcast::ingest
