#pragma once

#include <memory>

#include "base/address.h"
#include "base/units.h"

namespace mixcast {

struct Port {
  enum Transport { kUdp, kTcp };

  std::uint16_t number = 0;
  Transport transport = kUdp;

  [[nodiscard]] const char* transport_name() const { return transport == kTcp ? "TCP" : "UDP"; }
};

// A home's router, which can be asked to pass one port on to this host. Every call may block for seconds.
class Router {
 public:
  // Both are null if no router answers.
  static std::unique_ptr<Router> find_by_nat_pmp(Port port);
  static std::unique_ptr<Router> find_by_upnp(Port port);
  virtual ~Router() = default;

  // Makes the mapping, or renews it. Returns its outer end, which has the same port unless that is taken.
  virtual Result<Address> map(Duration lease) = 0;
  virtual void unmap() = 0;
  [[nodiscard]] virtual std::string_view protocol() const = 0;
};

}  // namespace mixcast
