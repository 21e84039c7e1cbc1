#pragma once

#include <map>
#include <mutex>

#include "lab/network/nat.h"

namespace mixcast::lab {

// The Network knows one socket for each viewer. This gives each of a viewer's TCP connections a public port,
// and remembers which opening of that socket's NAT its packets take. Any thread may call it.
class TcpNat {
 public:
  struct Flow {
    Endpoint inside;  // With the connection's own port.
    std::uint16_t opening = 0;
  };

  // Returns the connection's port at the public `address`, which is one of its viewer's `ports`.
  std::uint16_t send(HostId address, const Flow& flow, const Ports& ports) {
    const std::scoped_lock lock{mutex_};
    const auto [found, is_new] = ports_.try_emplace({flow.inside.host, flow.inside.port});
    if (is_new) found->second = ports.first_mapped + used_[flow.inside.host]++ % ports.mapped * ports.stride;
    flows_[{address, found->second}] = flow;
    return found->second;
  }

  [[nodiscard]] std::optional<Flow> find(const Endpoint& outside) {
    const std::scoped_lock lock{mutex_};
    const auto found = flows_.find({outside.host, outside.port});
    return found == flows_.end() ? std::nullopt : std::optional{found->second};
  }

 private:
  using Key = std::pair<HostId, std::uint16_t>;

  std::mutex mutex_;
  std::map<HostId, int> used_;
  std::map<Key, std::uint16_t> ports_;
  std::map<Key, Flow> flows_;
};

}  // namespace mixcast::lab
