#pragma once

#include <string>
#include <vector>

#include "base/address.h"
#include "lab/network/nat.h"
#include "lab/scenario/hosts.h"

namespace mixcast::lab {

// The machines, by their IPv4 addresses. One may appear in several places.
struct Machines {
  std::string origin;
  std::string standby;
  std::string clock;  // Keeps the time, and runs etcd for a standby.
  std::vector<std::string> trackers;
  std::vector<std::string> edges;
  std::vector<std::vector<std::string>> regions;  // Where each region's viewers run.
};

// Host N listens on port 7000 + N of its machine.
inline int host_at(const Address& address) { return address.port - kListenPort; }

// Every host's address, as machine `me` sees it. A region's viewers are dealt over its machines in turn. Its
// static host stands for a CDN, so each of those machines runs one.
Result<std::vector<Address>> lay_out(const Scenario& scenario, const std::vector<Host>& hosts,
                                     const Machines& machines, const std::string& me);

}  // namespace mixcast::lab
