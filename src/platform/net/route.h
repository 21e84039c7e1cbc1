#pragma once

#include <optional>
#include <vector>

#include "base/address.h"

// What this host knows of its own place in the network. Nothing is sent.
namespace mixcast {

// The address that it would send from. Nothing if it has no route there.
std::optional<Address> source_toward(const Address& peer);
inline bool has_route_to(const Address& peer) { return source_toward(peer).has_value(); }

// Whether a socket could be bound to that IP address.
bool can_listen_at(const Address& address);

// Those of its interfaces that are up and plugged in, but for loopback and IPv6's link-local ones.
std::vector<Address> own_addresses();

// Where others may reach a socket at `listen`: a public IPv4 address if this host has one, else its first on
// a local network.
Address guess_own_address(const Address& listen);

}  // namespace mixcast
