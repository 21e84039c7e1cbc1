#include "protocol/mesh/supply/credit.h"

#include <algorithm>

namespace mixcast {

wire::Orders Credit::believed(wire::Orders orders, std::uint8_t served) const {
  std::ranges::sort(orders, std::greater{}, [&](const auto& order) {
    return std::tuple{order.bid, served >> order.lane & 1, order.lane};
  });
  int left = budget();
  for (wire::StandingOrder& order : orders) {
    order.bid = std::min<int>({order.bid, highest(order.lane), leaf_bid(given) + left});
    left -= std::max(order.bid - leaf_bid(given), 0);
  }
  return orders;
}

}  // namespace mixcast
