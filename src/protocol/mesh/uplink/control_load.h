#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace mixcast {

// What statuses, keepalives, handshakes and probes take of an uplink. They leave ahead of all coded packets,
// and they triple when the mesh is in trouble. A host that booked that part too would fall behind just then,
// and so keep the trouble going.
class ControlLoad {
 public:
  static constexpr Rate kCalm = Rate::kbps(70);

  void note_sent(std::size_t bytes) { bytes_ += static_cast<double>(bytes); }

  // Never more than half of the uplink: strangers can make a host talk.
  [[nodiscard]] Rate rate(Instant now, Rate capacity) {
    bytes_ *= std::max(1 - to_seconds(now - std::exchange(faded_, now)) / to_seconds(kMemory), 0.0);
    const Rate lately = Rate::of(static_cast<std::int64_t>(bytes_), kMemory);
    return std::max(std::min(lately, capacity * 0.5), kCalm);
  }

 private:
  // Long enough that one train of probes evicts nobody.
  static constexpr Duration kMemory = 1500ms;

  double bytes_ = 0;
  Instant faded_ = kLongAgo;
};

}  // namespace mixcast
