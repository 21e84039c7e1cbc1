#pragma once

#include <optional>
#include <vector>

#include "lab/scenario/hosts.h"

namespace mixcast::lab {

// What ranked picks go by: bytes over the last 5 s.
class RecentTraffic {
 public:
  virtual ~RecentTraffic() = default;

  [[nodiscard]] virtual std::int64_t recently_sent(Duration now, HostId host) const = 0;
  [[nodiscard]] virtual std::int64_t recently_from_origin(Duration now, HostId host) const = 0;
};

struct NoTraffic final : RecentTraffic {
  [[nodiscard]] std::int64_t recently_sent(Duration, HostId) const override { return 0; }
  [[nodiscard]] std::int64_t recently_from_origin(Duration, HostId) const override { return 0; }
};

// The hosts that are running and under no fault.
class Victims {
 public:
  Victims(const Scenario& scenario, const std::vector<Host>& hosts);

  void offer(HostId host);
  // For good: later offers of this host are ignored.
  void retire(HostId host);
  // Picks one for `event` and removes it.
  [[nodiscard]] std::optional<HostId> take(Duration now, const EventSpec& event,
                                           const RecentTraffic& traffic);
  // Removes this one, if it is among them.
  [[nodiscard]] bool take(HostId host);

 private:
  static constexpr int kAbsent = -1;
  static constexpr int kRetired = -2;

  std::vector<HostId>& pool(Role role) { return pools_[static_cast<int>(role)]; }
  std::optional<HostId> choose(Duration now, const EventSpec& event, const RecentTraffic& traffic);
  std::optional<HostId> draw_matching(int Host::*field, int value);
  void remove(HostId host);

  const std::vector<Host>& hosts_;
  Random random_;
  Random server_random_;  // Its own, so that outages are known before any viewer has run.
  std::array<std::vector<HostId>, 6> pools_;
  std::vector<int> places_;  // Each host's index in its pool.
};

}  // namespace mixcast::lab
