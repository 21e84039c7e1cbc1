#include "lab/scenario/hosts.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "lab/hostile/hostile.h"

namespace mixcast::lab {
namespace {

constexpr Duration kServerQueue = 200ms;
constexpr Rate kStaticHostUplink = Rate::kbps(1e9);

struct Arrival {
  Duration at;
  Pick pick;
};

std::vector<Arrival> arrivals(const Scenario& scenario) {
  std::vector<Arrival> all;
  const auto add = [&](double share, Duration start, Duration over, Pick pick) {
    for (const Duration at : spread(scenario, share, start, over)) all.push_back({at, pick});
  };
  add(scenario.audience.initial_share, 0s, scenario.audience.ramp, {});
  for (const EventSpec& event : scenario.events) {
    if (event.action == Action::kJoin) add(event.share, event.at, event.over, event.pick);
  }
  std::ranges::stable_sort(all, {}, &Arrival::at);
  return all;
}

template <typename T, typename Share = std::identity>
int draw_index(Random& random, const std::vector<T>& choices, Share share = {}) {
  double rest = random.unit();
  for (std::size_t i = 0; i + 1 < choices.size(); ++i) {
    rest -= std::invoke(share, choices[i]);
    if (rest < 0) return static_cast<int>(i);
  }
  return static_cast<int>(choices.size()) - 1;
}

Rate draw_rate(Random& random, Range<Rate> range) {
  return Rate::kbps(random.between(range.low.to_kbps(), range.high.to_kbps()));
}

Host draw_viewer(const Scenario& scenario, const Arrival& arrival, Random& random) {
  const Pick pick = arrival.pick;
  const auto& classes = scenario.audience.classes;
  const int index = pick.kind == Pick::kClass ? pick.index : draw_index(random, classes, &ViewerClass::share);
  const ViewerClass& kind = classes[index];
  return {
      .role = Role::kViewer,
      .arrives = arrival.at,
      .viewer_class = index,
      .region = pick.kind == Pick::kRegion ? pick.index : draw_index(random, scenario.network.region_shares),
      .upload = draw_rate(random, kind.upload),
      .download = draw_rate(random, kind.download),
      .access = random.between(kind.access.low, kind.access.high),
      .queue = kind.queue,
      .loss = kind.loss,
      .loss_burst = kind.loss_burst,
      .clock_skew = random.between(kind.clock_skew.low, kind.clock_skew.high),
      .nat = kind.nat,
      .client = kind.client,
      .behavior = particular(kind.behavior, random),
      .max_height = kind.max_height,
      .uploads = kind.uploads && kind.client != Client::kPhone,
      .udp = kind.udp,
      .cores = kind.cores};
}

void draw_unsteadiness(const ViewerClass& kind, Random random, Host& host) {
  host.jitter = random.between(kind.jitter.low, kind.jitter.high);
  host.reorder = random.between(kind.reorder.low, kind.reorder.high);
  host.hiccups_per_min = random.between(kind.hiccups_per_min.low, kind.hiccups_per_min.high);
  host.hiccup = kind.hiccup;
  host.rtp = random.chance(kind.rtp);
}

// Each class fills one address after the other, in the order of arrival. A LAN lies in one region.
void share_addresses(const Scenario& scenario, std::vector<Host>& hosts) {
  struct Filling {
    HostId address = 0;
    int viewers = 0;
  };
  std::vector<Filling> classes(scenario.audience.classes.size());
  for (HostId id = 0; id < std::ssize(hosts); ++id) {
    if (id < first_viewer(scenario) && !hosts[id].in_house) continue;
    Filling& filling = classes[hosts[id].viewer_class];
    const ViewerClass& kind = scenario.audience.classes[hosts[id].viewer_class];
    if (filling.viewers++ % kind.per_address == 0) {
      filling.address = id;
    } else {
      hosts[id].shares_address_of = filling.address;
      if (kind.lan.kind != LanKind::kNone) hosts[id].region = hosts[filling.address].region;
    }
  }
}

Host server(Role role, Rate upload) {
  return {.role = role, .arrives = -kWarmUp, .upload = upload, .queue = kServerQueue};
}

// Each goes to the region that has the fewest for its share.
void place_edges(const Scenario& scenario, std::span<Host> edges) {
  const std::vector<double>& shares = scenario.network.region_shares;
  const Rate uplink =
      scenario.edges.upload_per_viewer * (1.0 * scenario.audience.viewers / scenario.edges.count);
  std::vector<double> owed(shares.size());
  for (int index = 0; const ViewerClass& kind : scenario.audience.classes) {
    if (kind.lan.edge_upload > Rate{}) {
      Host& edge = edges.back() = server(Role::kEdge, kind.lan.edge_upload);
      std::tie(edge.viewer_class, edge.nat, edge.in_house) = std::tuple{index, kind.nat, true};
      edges = edges.first(edges.size() - 1);
    }
    ++index;
  }
  for (auto edge = edges.begin(); const Duration start : edge_starts(scenario)) {
    if (edge == edges.end()) break;
    std::ranges::transform(owed, shares, owed.begin(), std::plus{});
    const auto region = std::ranges::max_element(owed);
    --*region;
    *edge++ = {.role = Role::kEdge,
               .arrives = start,
               .region = static_cast<int>(region - owed.begin()),
               .upload = uplink,
               .queue = kServerQueue};
  }
}

}  // namespace

std::vector<Duration> edge_starts(const Scenario& scenario) {
  std::vector<Duration> starts(scenario.edges.count, -kWarmUp);
  for (const EventSpec& event : scenario.events) {
    for (int i = 0; event.action == Action::kEdgeAdd && i < event.count; ++i)
      starts.push_back(event.at + event.over * i / event.count);
  }
  for (const ViewerClass& kind : scenario.audience.classes) {
    if (kind.lan.edge_upload > Rate{}) starts.push_back(-kWarmUp);
  }
  return starts;
}

std::vector<Host> draw_hosts(const Scenario& scenario) {
  std::vector<Host> hosts{server(Role::kOrigin, origin_uplink(scenario))};
  hosts.resize(first_viewer(scenario), server(Role::kTracker, origin_uplink(scenario) * 0.25));
  if (scenario.edges.count > 0)
    place_edges(scenario,
                std::span{hosts}.subspan(1 + scenario.origin.trackers, edge_starts(scenario).size()));
  for (int region = 0; scenario.edges.count > 0 && region < std::ssize(scenario.network.region_shares);
       ++region)
    (hosts[static_host(scenario, region)] = server(Role::kStaticHost, kStaticHostUplink)).region = region;
  if (scenario.origin.standbys > 0) hosts.back() = server(Role::kStandby, origin_uplink(scenario));
  Random random = random_for(scenario, "hosts");
  for (const Arrival& arrival : arrivals(scenario)) {
    Host& host = hosts.emplace_back(draw_viewer(scenario, arrival, random));
    draw_unsteadiness(scenario.audience.classes[host.viewer_class],
                      random_for(scenario, "link", hosts.size()), host);
  }
  share_addresses(scenario, hosts);
  std::array<int, kBehaviorNames.size()> members{};
  for (Host& host : hosts) host.member = members[static_cast<std::size_t>(host.behavior)]++;
  return hosts;
}

Rate origin_uplink(const Scenario& scenario) {
  return std::max(scenario.origin.upload_per_viewer * scenario.audience.viewers, scenario.origin.min_upload);
}

std::vector<Duration> spread(const Scenario& scenario, double share, Duration start, Duration over) {
  const std::int64_t count = std::llround(share * scenario.audience.viewers);
  std::vector<Duration> times;
  for (std::int64_t i = 0; i < count; ++i) {
    const Duration at = start + over * i / count;
    if (at < scenario.duration) times.push_back(at);
  }
  return times;
}

Random random_for(const Scenario& scenario, std::string_view purpose, std::uint64_t index) {
  std::uint64_t state = Random{scenario.seed}.next();
  for (const char letter : purpose) state = Random{state ^ static_cast<std::uint8_t>(letter)}.next();
  return Random{Random{state ^ index}.next()};
}

}  // namespace mixcast::lab
