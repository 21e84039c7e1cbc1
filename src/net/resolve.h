#pragma once

#include <optional>

#include "base/address.h"

namespace mixcast {

// Looks up HOST:PORT, preferring IPv4, which more viewers have. It may block.
Result<Address> resolve(const std::string& host_and_port);

// Nothing if the text does not end in one.
std::optional<std::uint16_t> port_of(const std::string& host_and_port);

}  // namespace mixcast
