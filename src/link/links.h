#pragma once

#include <optional>

#include "base/node.h"
#include "crypto/crypto.h"

namespace mixcast {

// A slot in the table of links: below LinkConfig::max_links, and used again after close().
using LinkId = int;

// A sealed datagram is a header, the plaintext and a tag.
inline constexpr std::size_t kLinkHeaderBytes = 5;
inline constexpr std::size_t kLinkTagBytes = 16;
inline constexpr std::size_t kMaxPlaintext = kMaxDatagram - kLinkHeaderBytes - kLinkTagBytes;

struct LinkConfig {
  ChannelId channel{};
  int max_links = 0;
};

struct LinkOpened {
  LinkId link = 0;
  Contact peer;
  bool dialed = false;  // By us.
  Duration round_trip{};
};

struct LinkMessage {
  LinkId link = 0;
  std::uint64_t counter = 0;  // Rises by one for each datagram that the peer seals, from 0.
  ByteView plaintext;
};

// Authenticated, encrypted datagram links to other hosts of one channel, at most one to each PeerId.
// It has no keepalives and no goodbyes: its owner decides when a link is over.
class Links {
 public:
  Links(const Crypto& crypto, const LinkConfig& config, const Seed& seed);

  [[nodiscard]] PeerId self() const;

  // Tries for about a second, then gives up silently. Does nothing if already linked to or dialing that peer.
  void dial(Instant now, const Contact& peer);
  // After an introduction: opens our NAT toward a peer that is dialing us, and shows it the port that we use.
  void punch(Instant now, const Contact& peer);
  void close(LinkId link);

  // A message, if the datagram holds an authentic and fresh one. Handshakes and junk yield nothing.
  [[nodiscard]] std::optional<LinkMessage> handle_datagram(Instant now, const Datagram& datagram);
  void handle_wakeup(Instant now);

  // Seals, in place, the plaintext that begins kLinkHeaderBytes into `buffer`.
  [[nodiscard]] Transmit seal(LinkId link, ByteSpan buffer, std::size_t plaintext_size);
  // The counter that the next seal() will use.
  [[nodiscard]] std::uint64_t next_counter(LinkId link) const;
  // Follows the peer when its address changes.
  [[nodiscard]] const Contact& peer(LinkId link) const;

  // Poll after each handle_datagram(), before using its message. If the link is already open, the peer has
  // dialed again: what was known of the old link is void.
  [[nodiscard]] std::optional<LinkOpened> poll_opened();
  // Handshake datagrams.
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer);
  [[nodiscard]] Instant next_wakeup() const;
  // Malformed, replayed and forged datagrams.
  [[nodiscard]] std::uint64_t dropped() const;
};

}  // namespace mixcast
