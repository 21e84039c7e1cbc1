#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "lab/scenario/hosts.h"

namespace mixcast::lab {

// A random extra delay for one sender's packets that never reorders a path.
// Paths share a few slots instead of having one each. That may hold a packet back behind another path's, but
// never by more than the limit, since packets leave the uplink in order.
class Jitter {
 public:
  explicit Jitter(Duration limit) : limit_(limit) { latest_.fill(Duration::min()); }

  [[nodiscard]] Duration delay(Duration leaves, HostId to, Random& random) {
    Duration& latest = latest_[static_cast<std::size_t>(to) % latest_.size()];
    latest = std::max(latest, leaves + Duration{random.below(limit_.count() + 1)});
    return latest;
  }

 private:
  Duration limit_;
  std::array<Duration, 16> latest_;
};

// Keeps each of one sender's paths in order under delays that have no limit, where Jitter's slots will not
// do.
class PathOrder {
 public:
  // `delayed`, or later if an earlier packet to `to` is still held.
  [[nodiscard]] Duration keep(Duration leaves, HostId to, Duration delayed) {
    std::erase_if(held_, [&](const Held& held) { return held.until <= leaves; });
    const auto found = std::ranges::find(held_, to, &Held::to);
    Held& held = found == held_.end() ? held_.emplace_back(Held{to, delayed}) : *found;
    return held.until = std::max(held.until, delayed);
  }

 private:
  struct Held {
    HostId to;
    Duration until;
  };

  std::vector<Held> held_;
};

}  // namespace mixcast::lab
