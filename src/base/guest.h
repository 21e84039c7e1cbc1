#pragma once

#include "base/address.h"

namespace mixcast {

// An origin and its tracker know a browser in their WebSocket by such an address, which no datagram from
// outside can have. Each is a site of its own (see site_of).
inline Address guest_address(std::uint16_t number) { return {Address::v4(0x7ffffffe, 0).ip, number, true}; }
inline bool is_guest(const Address& address) { return address == guest_address(address.port); }

}  // namespace mixcast
