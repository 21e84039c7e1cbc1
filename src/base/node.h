#pragma once

#include <optional>

#include "base/address.h"
#include "base/bytes.h"
#include "base/units.h"

namespace mixcast {

// The largest UDP payload: what IPv6 carries in 1,500 bytes. A datagram costs a host the same whatever its
// size, so they are full. On a smaller path the kernel fragments them.
inline constexpr std::size_t kMaxDatagram = 1452;

// Hosts of different versions do not mix. tests/wire/golden_test.cpp says when to raise it.
inline constexpr std::uint8_t kProtocolVersion = 8;

// A datagram's first byte tells which protocol it belongs to. STUN and DTLS have theirs from RFC 7983.
//
//   0x00-0x03 STUN    0x08-0x0f handshakes of links    0x10-0x13 signals of browsers    0x14-0x3f DTLS
//   0x40-0x7f links   0x80-0xff trackers
constexpr bool is_tracker_datagram(ByteView bytes) { return !bytes.empty() && bytes[0] >= 0x80; }
constexpr bool is_link_datagram(ByteView bytes) { return !bytes.empty() && bytes[0] >> 6 == 1; }

struct Datagram {
  Address from;
  ByteSpan bytes;  // Writable, so that it can be decrypted in place.
  // When it reached the host: the kernel's stamp, which is long ago if the process was paused.
  Instant arrived;
};

struct Transmit {
  Address to;
  std::size_t size = 0;
  // Bytes that a simulated datagram stands for but does not hold. Always 0 on a real socket.
  std::size_t omitted = 0;
  bool coded = false;  // Whether it carries a coded packet.
};

// A role as its driver sees it. It owns no socket, clock, thread or file.
// After one or more handle_* calls, poll until empty, then wait for a datagram or next_wakeup().
class Node {
 public:
  virtual ~Node() = default;

  virtual void handle_datagram(Instant now, const Datagram& datagram) = 0;
  virtual void handle_wakeup(Instant now) = 0;
  // Begins a clean stop. Keep driving it until finished(), which takes under a second.
  virtual void handle_stop(Instant now) = 0;
  // Bytes that leave over this node's line beyond its own datagrams and their Address::header_bytes().
  // Whatever stands between a node and its socket reports all that it adds, or the node overfills the line.
  virtual void note_overhead(Instant /*now*/, std::size_t /*bytes*/) {}
  // A signal for a browser that has no channel to this host. A tracker may know who has one.
  virtual void forward(Instant /*now*/, const Address& /*browser*/, ByteView /*message*/) {}

  // `buffer` holds at least kMaxDatagram bytes.
  [[nodiscard]] virtual std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer) = 0;
  [[nodiscard]] virtual Instant next_wakeup() const = 0;
  [[nodiscard]] virtual bool finished() const = 0;
};

}  // namespace mixcast
