#pragma once

#include "base/crypto/crypto.h"
#include "protocol/ticket/flaw.h"

// A ticket is a JSON Web Token (RFC 7519), signed with Ed25519 (RFC 8037). docs/tickets.md lists its claims.
namespace mixcast::ticket {

// It must fit in one datagram.
inline constexpr std::size_t kMaxTicketBytes = 1000;
inline constexpr std::size_t kMaxShownBytes = kMaxTicketBytes + 17;  // With its holder.

// Its times are Unix time.
struct Ticket {
  std::string seat;  // What only one viewer at a time may have: `sub`, or else `jti`, or else the token.
  EventTime expires;
  bool relay = false;  // Its holder may let others in, as a tracker does: `scope` is "mixcast:relay".
  // Who shows it, if "~" and a hex number follow the token. A page is one holder to trackers and web servers.
  std::optional<std::uint64_t> holder;
};

// JSON holds only UTF-8. Names that differ in other bytes would become one seat.
[[nodiscard]] bool is_writable_seat(const std::string& seat);
// A relay's ticket may be signed by the channel's own key. It then holds whoever issues the viewers' tickets.
[[nodiscard]] std::string write_ticket(const Crypto& crypto, const EventKey& issuer, const ChannelId& channel,
                                       const Ticket& ticket);
[[nodiscard]] tl::expected<Ticket, Flaw> read_ticket(const Crypto& crypto, const Key& issuer,
                                                     const ChannelId& channel, std::string_view token,
                                                     EventTime now);

// An issuer's Ed25519 public key, from PEM ("BEGIN PUBLIC KEY") or a JSON Web Key.
[[nodiscard]] Result<Key> read_issuer(std::string_view text);

}  // namespace mixcast::ticket
