#pragma once

#include <vector>

#include "base/result.h"
#include "lab/scenario/hosts.h"
#include "platform/os/system.h"

namespace mixcast::lab {

// Moves this process, which must have no other thread yet, into an empty network namespace where it is root.
[[nodiscard]] bool unshare_network();

// Does that, and lays routes: all that a host of block b sends comes out of the non-blocking TUN device `b %
// devices`.
Result<std::vector<Fd>> enter_namespace(int devices, int mtu = 1500);

// From now on, a socket that binds no address is that host's.
Result<> route_unbound_as(HostId host);

// Packets that those devices dropped because nobody read them in time.
std::int64_t device_drops();

}  // namespace mixcast::lab
