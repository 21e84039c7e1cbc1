#pragma once

#include <optional>

#include "base/address.h"

// What this host knows of its own place in the network. Nothing is sent.
namespace mixcast {

// The address that it would send from. Nothing if it has no route there.
std::optional<Address> source_toward(const Address& peer);

}  // namespace mixcast
