#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "platform/portmap/router.h"

namespace mixcast {

// Keeps a port open in the home's router for as long as it lives, by NAT-PMP or else UPnP. A thread of
// its own does the asking, so that no router can hold up the caller.
//
// The lease is short, so that a crash leaves no port open for long. It is renewed far more often than it runs
// out, since that is also how a restarted router, a new outer address or another network is noticed.
//
// Two programs that overlap, as in a restart, share the router's one entry for a port. Only the earlier
// removes it when it leaves, and the later then asks for it again.
class PortMapper {
 public:
  struct State {
    std::optional<Address> outer;  // Nothing while no port is open.
    std::string story;             // For a person. Empty until the first attempt is over.
  };

  explicit PortMapper(Port port, Duration renewal = 60s);
  PortMapper(const PortMapper&) = delete;
  // Gives the router a moment to close the port.
  ~PortMapper();

  [[nodiscard]] State state() const;
  // Waits for the first attempt, but no longer than that.
  [[nodiscard]] State await(Duration patience) const;
  // The story, whenever it has changed.
  [[nodiscard]] std::optional<std::string> poll_news();

 private:
  class Worker;

  std::shared_ptr<Worker> worker_;
  std::string told_;
};

// Null unless it is `wanted`, and a socket at `listen` may have a router between it and one of `peers`.
std::unique_ptr<PortMapper> map_port(bool wanted, const Address& listen, const std::vector<Address>& peers);

}  // namespace mixcast
