#pragma once

#include <atomic>

#include "base/address.h"
#include "lab/network/network.h"
#include "lab/run/ip_packet.h"
#include "platform/net/udp_socket.h"

namespace mixcast::lab {

inline constexpr std::uint16_t kTunnelPort = 6998;
// The hosts' largest packet, which makes one of 1,500 bytes between the machines.
inline constexpr int kTunnelMtu = 1480;

struct FlyingPacket {
  Flight flight;
  IpPacket packet;
};

// Carries packets in flight to the forwarders of other machines, one in each UDP datagram. The real network's
// delay is hidden as long as it is less than the flight's.
class Tunnel {
 public:
  // For each host, where its machine's tunnel listens, or nothing if it runs here.
  Tunnel(UdpSocket socket, std::vector<std::optional<Address>> routes)
      : socket_(std::move(socket)), routes_(std::move(routes)) {}

  [[nodiscard]] bool leads_to(HostId host) const { return host >= 0 && routes_[host]; }
  // From any thread.
  void send(const FlyingPacket& parcel);
  // Never blocks. The packet has no IP addresses yet.
  [[nodiscard]] std::optional<FlyingPacket> receive();

  [[nodiscard]] std::int64_t sent() const { return sent_; }
  [[nodiscard]] std::int64_t received() const { return received_; }

 private:
  UdpSocket socket_;
  std::vector<std::optional<Address>> routes_;
  std::atomic<std::int64_t> sent_ = 0;
  std::atomic<std::int64_t> received_ = 0;
};

}  // namespace mixcast::lab
