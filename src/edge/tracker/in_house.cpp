#include "edge/tracker/in_house.h"

#include "edge/tracker/edge_directory.h"

namespace mixcast::tracking {
namespace {

constexpr int kLeastV4Length = 16;
constexpr int kLeastV6Length = 32;
constexpr std::size_t kMostEntries = kMaxEdgeHosts * kMaxServedNetworks;
constexpr int kRoundsRemembered = 4;  // Three may be lost.

}  // namespace

bool is_narrow_enough(const Subnet& network) {
  // An IPv6 network that begins with zeros would take in all of IPv4.
  return network.first.is_v4() ? network.length() >= kLeastV4Length
                               : network.length() >= kLeastV6Length && !network.contains(Address::v4(0, 0));
}

bool is_in_house(std::span<const Subnet> networks, const Address& host) {
  const bool is_unique_local = (host.ip[0] & 0xfe) == 0xfc;
  return host.is_private() || host.is_loopback() || is_unique_local ||
         std::ranges::any_of(networks, [&](const Subnet& network) { return network.contains(host); });
}

std::vector<const InHouseEdge*> InHouseList::edges_for(const Address& viewer) const {
  std::vector<const InHouseEdge*> found;
  for (const InHouseEdge& each : edges_) {
    if (each.network.contains(viewer) && each.edge.shards > 0) found.push_back(&each);
  }
  return found;
}

std::optional<InHouseList::Shard> InHouseList::shard_for(const Address& viewer, std::uint64_t luck) const {
  const auto found = edges_for(viewer);
  if (found.empty()) return std::nullopt;
  const auto& [network, edge, only_gathers] = *found[luck % found.size()];
  return Shard{shard_at(edge.first_shard, luck / found.size() % edge.shards), only_gathers};
}

std::vector<std::string> InHouseList::urls_for(const Address& viewer, std::uint64_t luck) const {
  std::vector<std::string> urls;
  for (const InHouseEdge* each : edges_for(viewer)) {
    if (!each->edge.url.empty() && urls.size() < kMaxEdgeNeighbors) urls.push_back(each->edge.url);
  }
  if (!urls.empty()) std::swap(urls.front(), urls[luck % urls.size()]);
  return urls;
}

std::vector<std::string> InHouseList::urls() const {
  std::vector<std::string> urls;
  for (const InHouseEdge& each : edges_) {
    if (!each.edge.url.empty()) urls.push_back(each.edge.url);
  }
  return urls;
}

void InHouseReader::hear(Instant now, const InHouseEdges& part) {
  const int parts = std::min<int>(part.total, kMostEntries) / static_cast<int>(kMaxEdgeNeighbors) + 1;
  const Instant expires = now + kRoundsRemembered * parts * kEdgeReportPeriod;
  std::erase_if(entries_, [&](const Entry& entry) { return now >= entry.expires; });
  for (const InHouseEdge& edge : part.edges) {
    std::erase_if(entries_, [&](const Entry& entry) {
      return entry.edge.only_gathers && entry.edge != edge && edge.network.contains(entry.edge.network.first);
    });
    const auto known = std::ranges::find(entries_, edge, &Entry::edge);
    if (known != entries_.end()) {
      known->expires = expires;
    } else if (entries_.size() < kMostEntries) {
      entries_.push_back({edge, expires});
    }
  }
}

InHouseList InHouseReader::list(Instant now) const {
  std::vector<InHouseEdge> edges;
  for (const Entry& entry : entries_) {
    if (now < entry.expires) edges.push_back(entry.edge);
  }
  return InHouseList{std::move(edges)};
}

}  // namespace mixcast::tracking
