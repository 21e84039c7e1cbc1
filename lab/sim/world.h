#pragma once

#include <string>
#include <vector>

#include "base/crypto/crypto.h"
#include "lab/network/network.h"
#include "lab/record/record.h"
#include "lab/scenario/options.h"
#include "lab/sim/origin_disk.h"
#include "lab/strategy/strategy.h"

namespace mixcast::lab {

// Each host has a /24 of its own, and a private address in 10.0.0.0/8.
inline constexpr std::uint32_t kFirstIp = 0x0b000001;
inline constexpr std::uint32_t kFirstPrivateIp = 0x0a000001;
inline Address address_of(Endpoint endpoint) {
  if (endpoint.is_private) return Address::v4(kFirstPrivateIp + endpoint.host, endpoint.port);
  return Address::v4(kFirstIp + (static_cast<std::uint32_t>(endpoint.host) << 8), endpoint.port);
}
// Each host is taken to listen at a port of its own, so that a broadcast has one receiver.
inline std::uint16_t lan_port_of(HostId host) { return static_cast<std::uint16_t>(host); }
inline Endpoint endpoint_of(const Address& address) {
  if (address.is_v4() && address.v4_ip() == UINT32_MAX) return {address.port, kListenPort, true};
  if (address.is_v4() && address.v4_ip() >> 24 == kFirstPrivateIp >> 24)
    return {static_cast<HostId>(address.v4_ip() - kFirstPrivateIp), address.port, true};
  const std::uint32_t offset = address.v4_ip() - kFirstIp;
  const bool exists = address.is_v4() && offset % 256 == 0;
  return {.host = exists ? static_cast<HostId>(offset >> 8) : -1, .port = address.port};
}

// What all simulated hosts have in common.
struct World {
  World(Scenario plan, const Options& options, int threads);

  [[nodiscard]] EventTime wall_clock(HostId host, Duration now) const;

  const Strategy* const rival;  // Null for mixcast itself.
  const Options options;
  const Scenario scenario;
  const std::vector<Host> hosts;
  const std::vector<Frame> frames;
  const Crypto& crypto;
  const EventKey key;
  const std::vector<Address> trackers;
  const bool has_browsers;
  Network network;
  Record record;

  // Only the origin touches these during a round.
  OriginDisk disk;
  std::vector<Publication> just_published;  // Added to the record between rounds, when no judge is reading.
};

Seed draw_seed(Random& random);

}  // namespace mixcast::lab
