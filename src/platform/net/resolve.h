#pragma once

#include <optional>
#include <vector>

#include "base/address.h"
#include "base/units.h"

namespace mixcast {

// Looks up HOST:PORT, preferring IPv4, which more viewers have. It may block.
Result<Address> resolve(const std::string& host_and_port);

// Looks all up side by side, and returns the addresses in their order. Once it has one and `patience` is
// over, it waits for no more. It fails if it finds none.
Result<std::vector<Address>> resolve_all(const std::vector<std::string>& names, Duration patience,
                                         Result<Address> (*look_up)(const std::string&) = resolve);

// Nothing if the text does not end in one.
std::optional<std::uint16_t> port_of(const std::string& host_and_port);

}  // namespace mixcast
