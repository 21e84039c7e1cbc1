#pragma once

#include <unordered_map>
#include <vector>

#include "lab/network/nat.h"

namespace mixcast::lab {

// Which public address each host is seen at. An address is named after the first host behind it. Hosts that
// share one are dealt its ports in turn, so a port tells whom a packet is for.
class AddressPlan {
 public:
  explicit AddressPlan(const std::vector<Host>& hosts);

  [[nodiscard]] Ports ports_of(HostId host) const;
  // Where others see a host's port.
  [[nodiscard]] Endpoint outside(Endpoint inside) const {
    return shared_.empty() || inside.is_private ? inside : Endpoint{address_of_[inside.host], inside.port};
  }
  // The reverse. The host is -1 if there is none.
  [[nodiscard]] Endpoint inside(Endpoint outside) const;

 private:
  std::vector<HostId> address_of_;
  std::unordered_map<HostId, std::vector<HostId>> shared_;  // Who is behind each address with several hosts.
};

}  // namespace mixcast::lab
