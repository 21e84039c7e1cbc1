#include "origin/control/lost_edges.h"

#include <fmt/format.h>

#include <fstream>

#include "edge/shard/registration.h"
#include "origin/api/settings_file.h"

namespace mixcast {

// For the edges to find a tracker that has just started.
constexpr Duration kFirstWait = 3s;

LostEdges::LostEdges(Path file) : file_(std::move(file)) {
  std::ifstream names{file_};
  for (std::string name; std::getline(names, name);) {
    if (tracking::check_edge_name(name)) expected_.insert(name);
  }
}

bool LostEdges::stops(const tracking::EdgeReport& edge) {
  return edge.first_shard.port == Registration::kPortAfterStop;
}

std::vector<std::string> LostEdges::review(const std::vector<tracking::EdgeReport>& listed,
                                           const std::function<bool(const std::string&)>& is_revoked) {
  std::set<std::string> lost = expected_;
  std::set<std::string> expected;
  std::vector<std::string> grown_pools;
  for (const tracking::EdgeReport& edge : listed) {
    const std::string& name = edge.certificate.name;
    const bool stops = LostEdges::stops(edge);
    lost.erase(name);
    if (!stops) expected.insert(name);
    if (!(stops ? present_.erase(name) > 0 : present_.insert(name).second)) continue;
    news_.push_back(fmt::format("edge {} has {}", name, stops ? "been stopped" : "joined"));
    if (edge.certificate.pool && !stops && !expected_.contains(name))
      grown_pools.push_back(names_of(edge.certificate).back() + ".");
  }
  // A replica does not come back under its name. A new one takes its place.
  for (const std::string& pool : grown_pools) {
    if (const auto first = lost.lower_bound(pool); first != lost.end() && first->starts_with(pool))
      lost.erase(first);
  }
  std::erase_if(lost, [&](const std::string& name) {
    return is_revoked(name) || is_revoked(name.substr(0, name.find('.')));
  });
  expected.insert(lost.begin(), lost.end());
  if (std::exchange(expected_, expected) != expected) {
    worker_.post([this, text = fmt::format("{}\n", fmt::join(expected, "\n"))](const std::stop_token&) {
      api::replace_file(file_, text).or_else(warn);
    });
  }
  if (!first_review_) first_review_ = host_now();
  if (host_now() - *first_review_ < kFirstWait) return {};
  return {lost.begin(), lost.end()};
}

}  // namespace mixcast
