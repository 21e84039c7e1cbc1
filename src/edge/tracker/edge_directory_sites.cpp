// What an EdgeDirectory knows of offices and campuses: where their viewers belong.
#include "edge/tracker/edge_directory.h"

namespace mixcast::tracking {
namespace {

constexpr int kLeastViewers = 4;  // A household is not moved.
// Edges learn of four with each report.
constexpr std::size_t kMostGathered = 256;

}  // namespace

void EdgeDirectory::hear_lans(const Address& from, const LanReports& reports) {
  for (auto& [name, entry] : edges_) {
    if (entry.from == from && entry.report.token == reports.token) entry.lans = reports.lans;
  }
}

// Each mesh that a site's viewers are in takes a copy through its line. So all are sent to the shard that has
// the most, as if that were their in-house edge.
void EdgeDirectory::list_sites(Instant now) {
  struct Gathering {
    int viewers = 0;
    int most = 0;
    Address shard;
  };
  std::vector<InHouseEdge> listed;
  std::map<Address, Gathering> sites;
  for (const auto& [name, entry] : edges_) {
    const EdgeReport& report = entry.report;
    if (entry.room(now) == 0) continue;
    for (const Subnet& network : report.serves) {
      if (is_narrow_enough(network)) listed.push_back({network, contact_of(report)});
    }
    for (const LanReport& lan : entry.lans) {
      if (!report.serves.empty() || lan.shard >= std::ssize(report.rooms)) continue;
      Gathering& site = sites[lan.site];
      site.viewers += std::min(lan.viewers, UINT16_MAX);
      if (lan.viewers <= site.most || report.rooms[lan.shard] == 0) continue;
      site.most = lan.viewers;
      site.shard = shard_at(report.first_shard, lan.shard);
    }
  }
  std::multimap<int, InHouseEdge, std::greater<>> by_size;
  for (const auto& [address, site] : sites) {
    const auto serves_it = [&address = address](const InHouseEdge& edge) {
      return edge.network.contains(address);
    };
    if (site.viewers >= kLeastViewers && site.most > 0 && std::ranges::none_of(listed, serves_it))
      by_size.emplace(site.viewers, InHouseEdge{Subnet::of_site(address), {site.shard, 1}, true});
  }
  for (std::size_t left = kMostGathered; const auto& [viewers, edge] : by_size) {
    if (left-- == 0) break;
    listed.push_back(edge);
  }
  in_house_ = InHouseList{std::move(listed)};
}

std::optional<InHouseEdges> EdgeDirectory::next_in_house_for(const std::string& name) {
  const std::vector<InHouseEdge>& all = in_house_.edges();
  Entry& entry = edges_.at(name);
  if (all.empty() || !entry.report.serves.empty()) return std::nullopt;
  InHouseEdges part{entry.report.token, static_cast<int>(all.size())};
  while (part.edges.size() < std::min(all.size(), kMaxEdgeNeighbors))
    part.edges.push_back(all[entry.told_in_house++ % all.size()]);
  return part;
}

}  // namespace mixcast::tracking
