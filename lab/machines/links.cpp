#include "lab/machines/links.h"

#include "lab/run/namespace.h"

namespace mixcast::lab {
namespace {

constexpr int kForwarderThreads = 2;

std::vector<std::optional<Address>> routes_of(const Share& share) {
  std::vector<std::optional<Address>> routes(share.hosts.size());
  for (std::size_t host = 0; host < routes.size(); ++host) {
    if (!share.mine[host]) routes[host] = Address{share.addresses[host].ip, kTunnelPort};
  }
  return routes;
}

}  // namespace

Result<std::unique_ptr<ForwardedLinks>> ForwardedLinks::open(const Share& share, RunClock clock) {
  auto socket = UdpSocket::bind(Address::v4(0, kTunnelPort));
  if (!socket) return fail("the tunnel: {}", socket.error());
  auto devices = enter_namespace(kForwarderThreads, kTunnelMtu);
  if (!devices) return tl::unexpected{devices.error()};
  // An origin calls its partner and etcd from such sockets.
  const HostId first = std::ranges::find(share.mine, true) - share.mine.begin();
  return route_unbound_as(first).map([&] {
    return std::make_unique<ForwardedLinks>(share, clock, std::move(*socket), std::move(*devices));
  });
}

ForwardedLinks::ForwardedLinks(const Share& share, RunClock clock, UdpSocket socket, std::vector<Fd> devices)
    : tunnel_(std::move(socket), routes_of(share)),
      forwarder_(share.scenario, share.hosts, std::move(devices), clock, &tunnel_) {}

Event ForwardedLinks::stop() {
  const Forwarder::Outcome carried = forwarder_.stop();
  return {{"event", "forwarded"},
          {"neighbors_max", carried.traffic.neighbors_max},
          {"late_us", (carried.unread.percentile(0.99) + carried.late.percentile(0.99)).count()},
          {"tunnel_late_us", carried.tunnel_late.percentile(0.99).count()},
          {"tunnel_sent", tunnel_.sent()},
          {"tunnel_received", tunnel_.received()}};
}

}  // namespace mixcast::lab
