#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "origin/failover/host/worker.h"
#include "platform/os/system.h"
#include "protocol/tracking/messages.h"

namespace mixcast {

// Finds the edges that have fallen silent without being stopped. It outlasts events, and by a file of the
// names that it expects, restarts.
class LostEdges {
 public:
  explicit LostEdges(Path file);

  // Whether that is its word that it has been told to stop.
  [[nodiscard]] static bool stops(const tracking::EdgeReport& edge);

  // Call at least once a second, with the edges that the tracker lists. Returns the names of the lost ones.
  // One that `is_revoked` is forgotten.
  [[nodiscard]] std::vector<std::string> review(const std::vector<tracking::EdgeReport>& listed,
                                                const std::function<bool(const std::string&)>& is_revoked);
  // The edges that have come or gone since the last call.
  [[nodiscard]] std::vector<std::string> take_news() { return std::exchange(news_, {}); }

 private:
  Path file_;
  std::set<std::string> expected_;
  std::set<std::string> present_;
  std::optional<Instant> first_review_;
  std::vector<std::string> news_;
  standby::Worker worker_;
};

}  // namespace mixcast
