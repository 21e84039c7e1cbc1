#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "lab/network/address_plan.h"
#include "lab/network/drop_tail_queue.h"
#include "lab/network/hiccups.h"
#include "lab/network/jitter.h"
#include "lab/network/loss.h"
#include "lab/network/nat.h"
#include "lab/network/recent_bytes.h"
#include "lab/network/sites.h"
#include "lab/network/transfers.h"
#include "lab/record/hot_memory.h"
#include "lab/scenario/timeline.h"

namespace mixcast::lab {

// Where a packet arrives next.
enum class Leg : std::uint8_t { kToReceiver, kToSendersRouter, kToReceiversRouter };

// A packet between its sender's uplink and its receiver's downlink. Its ends are hosts and their public
// ports: see AddressPlan.
struct Flight {
  Duration arrives{};  // At the buffer that ends its leg.
  Endpoint from;
  Endpoint to;
  int ip_bytes = 0;
  std::int16_t side = 0;  // Of a partition.
  Leg leg = Leg::kToReceiver;
};

struct Sent {
  std::optional<Duration> waited;  // In the uplink's buffer, if it got in.
  std::optional<Flight> flight;    // Unless it was dropped or lost.
};

// The links of docs/scenarios.md, for the simulator and the forwarder alike. It decides when packets arrive,
// and leaves carrying them to its caller.
//
// A call changes the state of one host only: send() the sender's, receive() the receiver's, apply() the
// step's. So threads that keep to their own hosts need no lock. Only cross_shared_line() changes what several
// hosts share.
class Network final : public RecentTraffic {
 public:
  Network(const Scenario& scenario, const std::vector<Host>& hosts);

  // `to` is as AddressPlan::inside() gives it.
  [[nodiscard]] Sent send(Duration now, HostId from, Endpoint to, int ip_bytes);
  // Turns a flight that has reached a router into the next leg's, unless it is dropped there. Call in the
  // order of Flight::arrives.
  [[nodiscard]] bool cross_shared_line(Flight& flight);
  // Call in the order of Flight::arrives. Tells when the packet reaches the socket, if it does.
  [[nodiscard]] std::optional<Duration> receive(const Flight& flight);
  // Ignores steps that concern a process.
  void apply(const Step& step);

  [[nodiscard]] Duration path_delay(HostId from, HostId to) const;
  // No flight arrives sooner than this after it is sent.
  [[nodiscard]] Duration least_delay() const;
  void list_hot(HostId host, HotMemory& hot) const { hot.add(lines_[host]); }
  [[nodiscard]] const AddressPlan& addresses() const { return addresses_; }
  [[nodiscard]] const Sites& sites() const { return sites_; }
  [[nodiscard]] int host_count() const { return static_cast<int>(places_.size()); }

  [[nodiscard]] std::int64_t recently_sent(Duration now, HostId host) const override;
  [[nodiscard]] std::int64_t recently_from_origin(Duration now, HostId host) const override;

 private:
  // Apart from the lines, and small, because every sender reads it.
  struct Place {
    std::uint32_t region : 8;
    std::uint32_t access_us : 24;
    float jitter_ms;
    float reorder;
  };
  struct alignas(64) Line {
    Rate download;
    Rate upload;
    DropTailQueue uplink;
    std::optional<DropTailQueue> downlink;
    Loss loss;
    Random random;
    Nat nat;
    bool cut = false;
    bool hiccups_in_step = false;
    std::int16_t side = 0;
    RecentBytes sent;
    RecentBytes from_origin;
    Jitter jitter;
    PathOrder order;
    Hiccups hiccups;
    std::unique_ptr<Transfers> uploads;
    std::unique_ptr<Transfers> downloads;
  };

  [[nodiscard]] Duration disturb(Duration leaves, HostId from, HostId to);
  void route(Flight& flight, bool stays_inside) const;
  void cross_core(Flight& flight) const;
  [[nodiscard]] Duration access(HostId host) const { return Duration{places_[host].access_us}; }
  [[nodiscard]] Duration core_delay(HostId from, HostId to) const;

  AddressPlan addresses_;
  Sites sites_;
  std::vector<std::vector<Duration>> region_rtt_;
  Duration hiccup_;
  Duration hiccup_every_;
  std::vector<Place> places_;
  std::vector<Line> lines_;
};

}  // namespace mixcast::lab
