#pragma once

#include <vector>

#include "base/address.h"

namespace mixcast {

// Whether the internet routes that address. It does not those of local networks, nor those that are set aside
// for examples and benchmarks.
[[nodiscard]] bool is_public(const Address& address);

// Who may send to a port that has no key.
class SenderList {
 public:
  // "1.2.3.4,10.0.0.0/8,2001:db8::/32".
  static Result<SenderList> parse(std::string_view text);

  [[nodiscard]] bool has(const Address& sender) const;

 private:
  struct Network {
    Address address;
    int bits = 0;  // Of its IPv6 form.
  };

  std::vector<Network> networks_;
};

}  // namespace mixcast
