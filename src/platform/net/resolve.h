#pragma once

#include <optional>
#include <vector>

#include "base/address.h"
#include "base/units.h"

namespace mixcast {

// All addresses of HOST:PORT, and at least one. IPv4 comes first, since more viewers have it. It may block.
Result<std::vector<Address>> addresses_of(const std::string& host_and_port);
// The first of them.
Result<Address> resolve(const std::string& host_and_port);
// The first that this host has a route to, or else the first.
Result<Address> resolve_to_reach(const std::string& host_and_port);

// Looks all up side by side, and returns the addresses in their order. Once it has one and `patience` is
// over, it waits for no more. It fails if it finds none.
Result<std::vector<Address>> resolve_all(const std::vector<std::string>& names, Duration patience,
                                         Result<Address> (*look_up)(const std::string&) = resolve);

// Nothing if the text does not end in one.
std::optional<std::uint16_t> port_of(const std::string& host_and_port);

}  // namespace mixcast
