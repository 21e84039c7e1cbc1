#include "lab/machines/layout.h"

#include <span>

namespace mixcast::lab {
namespace {

// Higher ports are the kernel's to hand out.
constexpr std::size_t kMaxHosts = 32768 - kListenPort;

}  // namespace

Result<std::vector<Address>> lay_out(const Scenario& scenario, const std::vector<Host>& hosts,
                                     const Machines& machines, const std::string& me) {
  const std::size_t regions = scenario.network.region_shares.size();
  if (std::ssize(machines.trackers) != scenario.origin.trackers || machines.regions.size() != regions)
    return fail("the scenario has {} trackers and {} regions", scenario.origin.trackers, regions);
  if (machines.edges.size() != edge_starts(scenario).size() ||
      machines.standby.empty() != (scenario.origin.standbys == 0))
    return fail("the scenario has {} edges and {} standbys", edge_starts(scenario).size(),
                scenario.origin.standbys);
  for (const ViewerClass& kind : scenario.audience.classes) {
    if (kind.lan.kind != LanKind::kNone) return fail("a LAN runs only on one machine");
  }
  if (hosts.size() > kMaxHosts) return fail("{} hosts are more than there are ports", hosts.size());

  std::vector<std::string> ips{machines.origin};
  ips.insert(ips.end(), machines.trackers.begin(), machines.trackers.end());
  ips.insert(ips.end(), machines.edges.begin(), machines.edges.end());
  for (const auto& region : machines.regions) {
    if (scenario.edges.count > 0) ips.push_back(std::ranges::count(region, me) > 0 ? me : machines.clock);
  }
  if (!machines.standby.empty()) ips.push_back(machines.standby);
  std::vector<std::size_t> dealt(regions);
  for (const Host& viewer : std::span{hosts}.subspan(ips.size())) {
    const auto& region = machines.regions[viewer.region];
    ips.push_back(region[dealt[viewer.region]++ % region.size()]);
  }

  std::vector<Address> addresses;
  for (const std::string& ip : ips) {
    const auto address = Address::parse(fmt::format("{}:{}", ip, kListenPort + addresses.size()));
    if (!address || !address->is_v4()) return fail("{} is no IPv4 address", ip);
    addresses.push_back(*address);
  }
  return addresses;
}

}  // namespace mixcast::lab
