#pragma once

#include <optional>
#include <utility>

#include "base/crypto/crypto.h"
#include "base/node.h"
#include "protocol/link/answerer.h"
#include "protocol/link/dialer.h"
#include "protocol/link/puncher.h"

namespace mixcast {

// A slot in the table of links: below Links::slots(), and used again after close().
using LinkId = int;

// A sealed datagram is a header, the plaintext and a tag.
inline constexpr std::size_t kLinkHeaderBytes = linking::Header::kBytes;
inline constexpr std::size_t kLinkTagBytes = sizeof(Tag);
inline constexpr std::size_t kMaxPlaintext = kMaxDatagram - kLinkHeaderBytes - kLinkTagBytes;

struct LinkConfig {
  ChannelId channel{};
  int max_links = 0;
  std::optional<Key> secret;     // Of the static key. By default it follows from the seed.
  bool in_browser = false;       // Every datagram goes by a data channel, which the first one opens.
  bool serves_carriers = false;  // See most_per_site().
};

struct LinkOpened {
  LinkId link = 0;
  Contact peer;
  Duration round_trip{};  // Too long if a handshake datagram was lost.
};

// A caller that has been sent a welcome. Its address is proven, its id not yet.
struct Welcomed {
  linking::Route route;
  Contact caller;
};

struct LinkMessage {
  LinkId link = 0;
  std::uint64_t counter = 0;  // Rises by one for each datagram that the peer seals, from 0.
  ByteView plaintext;
  Rung rung = kWholeStream;
};

// The rung that a sealed datagram claims to be about. None for a handshake.
inline std::optional<Rung> rung_of(const Datagram& datagram) {
  const auto header = linking::parse_header(datagram.bytes);
  return header ? std::optional{header->rung} : std::nullopt;
}

// Authenticated, encrypted datagram links to other hosts of one channel, at most one to each PeerId.
// It has no keepalives and no goodbyes: its owner decides when a link is over.
class Links {
 public:
  Links(const Crypto& crypto, const LinkConfig& config, const Seed& seed);
  Links(const Links&) = delete;  // Its parts refer to each other.

  [[nodiscard]] PeerId self() const { return noise_.self(); }
  [[nodiscard]] int slots() const { return table_.size(); }

  // Hosts there may have most of the links.
  void set_own_site(const Address& site) { table_.set_own_site(site); }
  [[nodiscard]] const std::optional<Address>& own_site() const { return table_.own_site(); }

  // Tries for about a second, then gives up silently. Does nothing if already linked to or dialing that peer,
  // or if there is no room. A handshake holds a slot while it lasts.
  void dial(Instant now, const Contact& peer);
  // A data channel proves our address, so a dial that has waited for it needs no cookie.
  void skip_knock(Instant now, const Address& callee);
  // After an introduction: opens our NAT toward a peer that is dialing us, and shows it the port that we use.
  void punch(Instant now, const Contact& peer);
  // A peer that names an address first pays for all that we may send there: see kAmplification. False if it
  // has sent us too little.
  [[nodiscard]] bool pay_for_dial(LinkId payer, const Address& to);
  [[nodiscard]] bool pay_for_punch(LinkId payer, const Address& to);
  void close(LinkId link);
  // From then on the link has no use, so it may have to give way to a newcomer. A new link never does.
  void set_idle_from(LinkId link, Instant from) { table_[link].idle_from = from; }
  // A link that has given way. Close it before polling again.
  [[nodiscard]] std::optional<LinkId> poll_displaced();

  // A message, if the datagram holds an authentic and fresh one. Handshakes and junk yield nothing.
  [[nodiscard]] std::optional<LinkMessage> handle_datagram(Instant now, const Datagram& datagram);
  void handle_wakeup(Instant now);

  // Seals, in place, the plaintext that begins kLinkHeaderBytes into `buffer`.
  [[nodiscard]] Transmit seal(LinkId link, ByteSpan buffer, std::size_t plaintext_size,
                              Rung rung = kWholeStream);
  // The counter that the next seal() will use.
  [[nodiscard]] std::uint64_t next_counter(LinkId link) const { return table_[link].session.next_counter(); }
  // Follows the peer when its address changes.
  [[nodiscard]] const Contact& peer(LinkId link) const { return table_[link].peer; }

  // Poll after each handle_datagram(), before using its message. If the link is already open, the peer has
  // dialed again: what was known of the old link is void.
  [[nodiscard]] std::optional<LinkOpened> poll_opened() { return std::exchange(opened_, std::nullopt); }
  // Poll after each handle_datagram(). A message that follows the welcome saves the caller a round trip, and
  // only the owner of the id can read it.
  [[nodiscard]] std::optional<Welcomed> poll_welcomed();
  // Nothing if the handshake has ended since.
  [[nodiscard]] std::optional<Transmit> seal(const Welcomed& to, ByteSpan buffer, std::size_t plaintext_size,
                                             Rung rung = kWholeStream);
  // Handshake datagrams.
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant /*now*/, ByteSpan buffer) {
    return outbox_.poll(buffer);
  }
  [[nodiscard]] Instant next_wakeup() const { return next_wakeup_; }
  // Malformed, replayed, forged and refused datagrams.
  [[nodiscard]] std::uint64_t dropped() const { return dropped_; }

 private:
  using Slot = linking::Table::Slot;

  // Each of these returns false if the datagram is to be counted as dropped.
  bool handle_handshake(Instant now, const Datagram& datagram);
  bool handle(Instant now, const Address& from, const linking::Knock& knock);
  bool handle(Instant now, const Address& from, const linking::Challenge& challenge);
  bool handle(Instant now, const Address& from, const linking::Hello& hello);
  bool handle(Instant now, const Address& from, const linking::Welcome& welcome);
  bool handle(Instant now, const Address& from, const linking::Punch& punch);
  bool handle_probe(Instant now, const Address& from, LinkId link, ByteView plaintext);

  std::optional<linking::Unsealed> unseal(Instant now, const linking::Header& header, ByteSpan datagram);
  std::optional<linking::Unsealed> unseal_first(Instant now, const linking::Header& header,
                                                ByteSpan datagram);
  void probe_new_address(Instant now, const Address& address, Slot& slot);
  [[nodiscard]] bool pay(LinkId payer, const Address& to, int datagrams, int bytes_each);
  void end_dials(LinkId link);
  void update_next_wakeup();
  // When two hosts dial each other at once, the dial of the one with the lower id prevails.
  [[nodiscard]] bool prevails_over(PeerId peer) const { return self() < peer; }

  // What every datagram touches comes first.
  const Crypto& crypto_;
  Instant next_wakeup_ = kNever;
  linking::Table table_;
  linking::Outbox outbox_;
  std::optional<LinkOpened> opened_;
  std::uint64_t dropped_ = 0;
  bool in_browser_;
  linking::Noise noise_;
  linking::Gate gate_;
  linking::Dialer dialer_;
  linking::Answerer answerer_;
  linking::Puncher puncher_;
};

}  // namespace mixcast
