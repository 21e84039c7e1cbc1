#pragma once

#include <cstddef>

#include "base/address.h"
#include "base/node.h"
#include "base/units.h"

// What the mesh may know of the ways in which datagrams travel. It asks for a trait, and never for the name
// of a transport, so a new one needs only its values here.
namespace mixcast {

struct PathTraits;

// How one host gets onto the network.
struct Transport {
  // Each address takes a connection, which the first datagram opens. That proves the address, and costs the
  // trackers work. Each connection has a port of its own, so only a host that has one can introduce another.
  bool connects = false;
  // It must say in time what it holds back: see HeldBack. Windows swallow a burst, so no probe gets through.
  bool windowed = false;
  int dial_slowness = 1;  // A dial takes so many times the round trips of a plain handshake.
  Duration reopening{};   // After a cut, before the first datagram can leave.
  std::size_t largest_datagram = kMaxDatagram;
  std::size_t ack_bytes = 0;  // What it sends for each datagram that it receives.

  [[nodiscard]] PathTraits path_to(const Address& address) const;
};

inline constexpr Transport kUdp;

// A browser's. SCTP acknowledges every second message, and each one that comes alone, with 93 bytes. The
// largest datagram is what one of Chromium's packets holds beside an acknowledgement: a longer one takes two
// packets, and so twice the CPU, twice the loss and twice the acknowledgements.
inline constexpr Transport kDataChannels{.connects = true,
                                         .windowed = true,
                                         .dial_slowness = 3,
                                         .reopening = 400ms,
                                         .largest_datagram = 1144,
                                         .ack_bytes = 56};

inline constexpr std::size_t kLeastDatagram = kDataChannels.largest_datagram;  // Of all transports.

[[nodiscard]] constexpr const Transport& transport_at(const Address& address) {
  return address.browser ? kDataChannels : kUdp;
}

// The one that a server must allow for, given how many of its audience are in browsers.
[[nodiscard]] const Transport& transport_of_audience(std::int64_t viewers, std::int64_t browsers);

// Of one link, as one of its ends sees it.
struct PathTraits {
  const Transport* far_end = &kUdp;
  std::size_t largest_datagram = kMaxDatagram;
  std::size_t header_bytes = 0;
  std::size_t ack_bytes = 0;
  // In bytes, at the usual loss, if a congestion window lies under our pacer. What exceeds it waits for a
  // round trip, then for another.
  std::int64_t window = 0;
};

// The directions in which a link's datagrams now go round its window, and are not acknowledged.
struct Bypass {
  bool out = false;
  bool in = false;
};

// The bytes that a transport has taken for an address, and not yet sent.
struct HeldBack {
  Address to;
  std::size_t bytes = 0;
  Bypass bypass;
};

}  // namespace mixcast
