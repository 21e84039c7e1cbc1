#pragma once

#include <memory>
#include <mutex>
#include <set>
#include <thread>

#include "lab/network/network.h"
#include "lab/record/traffic.h"
#include "lab/run/clock.h"
#include "lab/run/due_queue.h"
#include "lab/run/tcp_nat.h"
#include "lab/run/tunnel.h"
#include "platform/os/system.h"

namespace mixcast::lab {

// Carries the hosts' packets over the scenario's links, with one thread for each TUN device. A thread keeps
// both directions of its own hosts' lines, and hands a packet to the receiver's thread while it is in flight.
class Forwarder final : public RecentTraffic {
 public:
  struct Outcome {
    Traffic traffic;
    std::vector<SiteTraffic> sites;
    // The forwarder's own error: the most that a packet can have lain unread, and how late it was delivered.
    Histogram unread{100us, 1s};
    Histogram late{100us, 1s};
    Histogram tunnel_late{1ms, 1s};  // By how much a packet from another machine missed its flight's end.
  };

  struct BytesSent {
    std::int64_t udp = 0;
    std::int64_t tcp = 0;
  };

  // Without a `tunnel`, all hosts run on this machine.
  Forwarder(const Scenario& scenario, const std::vector<Host>& hosts, std::vector<Fd> devices, RunClock clock,
            Tunnel* tunnel = nullptr);
  ~Forwarder() override { halt(); }

  void apply(const Step& step);
  [[nodiscard]] Outcome stop();
  // Since the last call for that host.
  [[nodiscard]] BytesSent take_bytes_sent(HostId host);

  [[nodiscard]] std::int64_t recently_sent(Duration now, HostId host) const override;
  [[nodiscard]] std::int64_t recently_from_origin(Duration now, HostId host) const override;

 private:
  using Parcel = FlyingPacket;

  struct Worker {
    Fd device;
    std::mutex inbox_mutex;
    std::vector<Parcel> inbox;  // Copies, since freeing another thread's memory contends for its heap.
    std::vector<Parcel> handed_over;
    std::mutex lines_mutex;  // Guards its hosts' state in the network.
    std::set<HostId> dead;   // Under the same lock. The kernel would close their connections for them.
    DueQueue<Parcel> in_flight;
    DueQueue<Parcel> in_downlink;
    Duration seen_empty{};
    Outcome outcome;
    std::jthread thread;
  };

  void work(const std::stop_token& stop, Worker& worker);
  void read_packets(Worker& worker);
  void send(Worker& worker, Duration now, IpPacket& packet);
  void read_tunnel(Worker& worker);
  void hand_over(const Parcel& parcel);
  void land_flights(Worker& worker);
  [[nodiscard]] bool cross_shared_line(Flight& flight);
  void deliver(Worker& worker);
  void count_coded(Worker& worker, Duration now, HostId host, HostId other, const IpPacket& packet);
  [[nodiscard]] TcpNat::Flow find_receiver(const Endpoint& outside, bool is_tcp);
  void halt();
  [[nodiscard]] Worker& worker_of(HostId host) const;

  const std::vector<Host>& hosts_;
  RunClock clock_;
  Tunnel* tunnel_;
  Network network_;
  std::mutex shared_lines_mutex_;
  TcpNat tcp_nat_;
  HostId first_viewer_;
  int least_coded_bytes_;
  std::vector<NeighborCounter> neighbors_;
  std::vector<BytesSent> bytes_sent_;  // Under the lock of each host's line.
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace mixcast::lab
