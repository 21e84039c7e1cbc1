#pragma once

#include <sys/socket.h>

#include <memory>
#include <vector>

#include "base/address.h"
#include "platform/net/socket_address.h"
#include "platform/os/system.h"

namespace mixcast::ingest {

[[nodiscard]] bool is_multicast(const Address& address);
// A blocking socket, SOCK_STREAM or SOCK_DGRAM, that encoders can reach.
Result<std::shared_ptr<Fd>> open_port(int type, const Address& address);

// A multicast group is joined, on the interface that its route names. Other programs may receive it too.
Result<std::shared_ptr<Fd>> open_udp_input(const Address& address);

// For a library that cannot choose the address that it answers from. A wildcard gets a further UDP socket for
// each address that the host has now, which the kernel prefers.
Result<std::vector<Fd>> open_port_at_each_address(const Address& address);

// Makes reads and writes fail after this long.
void limit_silence(const Fd& socket, Duration span);

// Call it after each read. An encoder that uses Nagle's algorithm holds a frame's last bytes until the others
// are acknowledged, which TCP may put off for 40 ms.
void acknowledge_at_once(const Fd& socket);

}  // namespace mixcast::ingest
