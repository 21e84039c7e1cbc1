#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "protocol/tracking/messages.h"

namespace mixcast {

// Finds the edges that have fallen silent without being stopped. It outlasts events.
class LostEdges {
 public:
  // Call at least once a second, with the edges that the tracker lists. Returns the names of the lost ones.
  // One that `is_dismissed` is forgotten.
  [[nodiscard]] std::vector<std::string> review(const std::vector<tracking::EdgeReport>& listed,
                                                const std::function<bool(const std::string&)>& is_dismissed);

 private:
  std::set<std::string> expected_;
};

}  // namespace mixcast
