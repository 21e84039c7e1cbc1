#include "lab/scenario/victims.h"

#include <algorithm>

namespace mixcast::lab {
namespace {

std::optional<HostId> draw(Random& random, const std::vector<HostId>& among) {
  if (among.empty()) return std::nullopt;
  return among[random.below(among.size())];
}

template <typename Score>
std::optional<HostId> highest(const std::vector<HostId>& among, Score score) {
  std::optional<HostId> best;
  std::int64_t best_score = -1;
  for (const HostId host : among) {
    if (const std::int64_t value = score(host); value > best_score) {
      best = host;
      best_score = value;
    }
  }
  return best;
}

}  // namespace

Victims::Victims(const Scenario& scenario, const std::vector<Host>& hosts)
    : hosts_(hosts),
      random_(random_for(scenario, "victims")),
      server_random_(random_for(scenario, "servers")),
      places_(hosts.size(), kAbsent) {}

void Victims::offer(HostId host) {
  if (places_[host] != kAbsent) return;
  std::vector<HostId>& peers = pool(hosts_[host].role);
  places_[host] = static_cast<int>(peers.size());
  peers.push_back(host);
}

void Victims::retire(HostId host) {
  if (places_[host] >= 0) remove(host);
  places_[host] = kRetired;
}

std::optional<HostId> Victims::take(Duration now, const EventSpec& event, const RecentTraffic& traffic) {
  const auto victim = choose(now, event, traffic);
  if (victim) remove(*victim);
  return victim;
}

bool Victims::take(HostId host) {
  if (places_[host] < 0) return false;
  remove(host);
  return true;
}

std::optional<HostId> Victims::choose(Duration now, const EventSpec& event, const RecentTraffic& traffic) {
  if (event.action == Action::kOriginRestart) return draw(server_random_, pool(Role::kOrigin));
  if (event.action == Action::kTrackerRestart) return draw(server_random_, pool(Role::kTracker));
  if (concerns_edges(event.action)) {
    return highest(pool(Role::kEdge), [&](HostId id) {
      const Host& host = hosts_[id];
      const bool fits = event.pick.kind == Pick::kClass
                            ? host.in_house && host.viewer_class == event.pick.index
                            : !host.in_house;
      return fits ? traffic.recently_sent(now, id) : -1;
    });
  }
  const std::vector<HostId>& viewers = pool(Role::kViewer);
  switch (event.pick.kind) {
    case Pick::kTopUploaders:
      return highest(viewers, [&](HostId host) { return traffic.recently_sent(now, host); });
    case Pick::kOriginFed:
      return highest(viewers, [&](HostId host) { return traffic.recently_from_origin(now, host); });
    case Pick::kRegion:
      return draw_matching(&Host::region, event.pick.index);
    case Pick::kClass:
      return draw_matching(&Host::viewer_class, event.pick.index);
    default:
      return draw(random_, viewers);
  }
}

// A few blind draws nearly always spare the scan of a large audience.
std::optional<HostId> Victims::draw_matching(int Host::*field, int value) {
  constexpr int kBlindDraws = 64;
  const auto matches = [&](HostId host) { return hosts_[host].*field == value; };
  for (int i = 0; i < kBlindDraws; ++i) {
    if (const auto host = draw(random_, pool(Role::kViewer)); !host || matches(*host)) return host;
  }
  std::vector<HostId> matching;
  std::ranges::copy_if(pool(Role::kViewer), std::back_inserter(matching), matches);
  return draw(random_, matching);
}

void Victims::remove(HostId host) {
  std::vector<HostId>& peers = pool(hosts_[host].role);
  places_[peers.back()] = places_[host];
  peers[places_[host]] = peers.back();
  peers.pop_back();
  places_[host] = kAbsent;
}

}  // namespace mixcast::lab
