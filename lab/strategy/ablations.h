#pragma once

#include <memory>
#include <string_view>

#include "lab/scenario/scenario.h"
#include "protocol/mesh/supply/conduct.h"

// The product with one of its two ideas taken out, to see what that idea is worth. Simulated only.
//
// `greedy` assigns needs one by one, in place of min-cost flow. `unmixed` forwards the origin's rows as they
// came, and repairs only from decoded segments: plain striped trees with erasure-coded repair.
namespace mixcast::lab {

// Null for any other strategy.
[[nodiscard]] std::shared_ptr<Conduct> ablation(std::string_view strategy);

// Unmixed rows travel with seals, which plain trees would not need. So their uplinks get that much more.
void make_fair(std::string_view strategy, Scenario& scenario);

// The most urgent need first, and each unit from wherever it is cheapest at that moment.
[[nodiscard]] std::vector<schedule::Share> assign_greedily(const schedule::Problem& problem);

}  // namespace mixcast::lab
