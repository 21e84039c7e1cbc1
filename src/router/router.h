#pragma once

#include <memory>

#include "base/address.h"
#include "base/units.h"

namespace mixcast {

// A home's router, which can be asked to pass one UDP port on to this host. Every call may block for seconds.
class Router {
 public:
  // Both are null if no router answers.
  static std::unique_ptr<Router> find_by_nat_pmp(std::uint16_t port);
  static std::unique_ptr<Router> find_by_upnp(std::uint16_t port);
  virtual ~Router() = default;

  // Makes the mapping, or renews it. Returns its outer end, which has the same port unless that is taken.
  virtual Result<Address> map(Duration lease) = 0;
  virtual void unmap() = 0;
  [[nodiscard]] virtual std::string_view protocol() const = 0;
};

}  // namespace mixcast
