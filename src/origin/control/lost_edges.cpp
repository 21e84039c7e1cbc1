#include "origin/control/lost_edges.h"

#include "edge/shard/registration.h"

namespace mixcast {

std::vector<std::string> LostEdges::review(const std::vector<tracking::EdgeReport>& listed,
                                           const std::function<bool(const std::string&)>& is_dismissed) {
  std::set<std::string> lost = std::exchange(expected_, {});
  for (const tracking::EdgeReport& edge : listed) {
    lost.erase(edge.certificate.name);
    if (edge.first_shard.port != Registration::kPortAfterStop) expected_.insert(edge.certificate.name);
  }
  std::erase_if(lost, is_dismissed);
  expected_.insert(lost.begin(), lost.end());
  return {lost.begin(), lost.end()};
}

}  // namespace mixcast
