#pragma once

#include <vector>

#include "base/random.h"
#include "lab/scenario/scenario.h"

namespace mixcast::lab {

// An index into draw_hosts(): the origin, then the trackers, the edges, the static hosts, any standby, then
// every viewer in the order of arrival.
using HostId = int;
inline constexpr HostId kOriginHost = 0;

enum class Role { kOrigin, kTracker, kViewer, kStandby, kEdge, kStaticHost };

// The origin and the trackers start this long before the source.
inline constexpr Duration kWarmUp = 3s;

struct Host {
  Role role = Role::kViewer;
  Duration arrives{};
  int viewer_class = 0;
  int region = 0;
  Rate upload;
  std::optional<Rate> download;  // Servers have no limit.
  Duration access{};
  Duration queue{};
  double loss = 0;
  double loss_burst = 1;
  Duration jitter{};  // The mean.
  double reorder = 0;
  double hiccups_per_min = 0;
  Range<Duration> hiccup;
  Duration clock_skew{};
  NatKind nat = NatKind::kNone;
  bool in_house = false;                    // An edge, in the LAN of its `viewer_class`.
  std::optional<HostId> shares_address_of;  // An earlier host.
  Client client = Client::kNative;
  Behavior behavior = Behavior::kHonest;
  int member = 0;  // How many earlier hosts have its behavior.
  int max_height = 0;
  bool uploads = true;
  bool udp = true;
  bool rtp = false;
  double cores = 1;
};

// Every host that takes part before the scenario ends. A viewer runs only once: a joiner is a new host.
std::vector<Host> draw_hosts(const Scenario& scenario);

// When each edge starts. The in-house ones are the last.
std::vector<Duration> edge_starts(const Scenario& scenario);
// In an event with edges, each region has one, which serves the watch page.
inline HostId static_host(const Scenario& scenario, std::size_t region) {
  return static_cast<HostId>(1 + edge_starts(scenario).size() + region);
}
inline HostId first_viewer(const Scenario& scenario) {
  return scenario.origin.standbys + (scenario.edges.count > 0
                                         ? static_host(scenario, scenario.network.region_shares.size())
                                         : 1 + scenario.origin.trackers);
}
Rate origin_uplink(const Scenario& scenario);
// When each of `share` of the audience takes its turn, spread evenly from `start` on.
std::vector<Duration> spread(const Scenario& scenario, double share, Duration start, Duration over);

// An independent generator for each purpose and index, so that one more draw here changes nothing there.
Random random_for(const Scenario& scenario, std::string_view purpose, std::uint64_t index = 0);

}  // namespace mixcast::lab
