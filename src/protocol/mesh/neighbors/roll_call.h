#pragma once

#include "protocol/mesh/neighbors/neighbor.h"

namespace mixcast {

// Finds out who is left when most suppliers fall silent at once (journal/roll-call.md).
//
// Whatever has hit them has probably hit idle neighbors too, whose silence shows only after a status period.
// Until then each order to one of those would cost a timeout. So all get a ping, and count as *absent* until
// they are heard.
class RollCall {
 public:
  // Its ping's id. An uplink's probe with the same would be spoilt by the fault anyway.
  static constexpr std::uint8_t kPing = UINT8_MAX;

  // `clock`: now, less what our own host may be behind.
  void tick(Instant now, Instant clock, const Neighbors& neighbors);
  // A neighbor that is owed the ping.
  [[nodiscard]] std::optional<NeighborId> poll();

  [[nodiscard]] bool is_absent(const Neighbor& neighbor) const { return neighbor.path.heard() < called_; }

 private:
  Instant called_ = kLongAgo;
  std::vector<NeighborId> to_ping_;
};

}  // namespace mixcast
