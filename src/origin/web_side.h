#pragma once

#include <functional>
#include <vector>

#include "base/address.h"
#include "base/units.h"

namespace mixcast {

// A web server on the origin's uplink.
struct WebSide {
  std::function<std::vector<Address>()> take_visits;  // Who has come to its page since the last call.
  std::function<Rate()> rate;                         // What its lasting streams take.
};

}  // namespace mixcast
