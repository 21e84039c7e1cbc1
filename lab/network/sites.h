#pragma once

#include <vector>

#include "lab/network/drop_tail_queue.h"
#include "lab/record/site_traffic.h"
#include "lab/scenario/hosts.h"

namespace mixcast::lab {

// Between two hosts of a site, or from one to its router, beside their access delays.
inline constexpr Duration kLanDelay = 2ms;

// The addresses with a LAN behind them: who reaches whom inside each, and the line that all there share.
class Sites {
 public:
  Sites(const Scenario& scenario, const std::vector<Host>& hosts);

  [[nodiscard]] bool empty() const { return sites_.empty(); }
  [[nodiscard]] bool holds(HostId host) const { return !empty() && desks_[host].site != kNoSite; }
  // Whether a packet for another host of the sender's own address gets there.
  [[nodiscard]] bool connects(HostId from, HostId to, bool by_private_address) const;

  // When a packet of this host has left the line, unless the buffer is full. Call in the order of time.
  [[nodiscard]] std::optional<Duration> carry_out(Duration now, HostId from, int ip_bytes);
  [[nodiscard]] std::optional<Duration> carry_in(Duration now, HostId to, int ip_bytes);

  [[nodiscard]] std::vector<SiteTraffic> traffic() const;

 private:
  static constexpr int kNoSite = -1;

  struct Desk {
    int site = kNoSite;
    bool has_browser = false;
  };
  struct Site {
    LanSpec spec;
    DropTailQueue uplink;
    DropTailQueue downlink;
    SiteTraffic traffic;
  };

  std::vector<Desk> desks_;  // By host.
  std::vector<Site> sites_;
};

}  // namespace mixcast::lab
