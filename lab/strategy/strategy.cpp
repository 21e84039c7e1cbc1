#include "lab/strategy/strategy.h"

#include "lab/strategy/policy.h"

namespace mixcast::lab {

const Strategy* find_rival(std::string_view name) {
  static constexpr std::array<Strategy, 4> kRivals{{
      {.name = "blind", .make_policy = make_blind, .gather = 20ms, .most_bytes = 24'000, .seeds = 16},
      {.name = "pull", .make_policy = make_pull, .most_bytes = 14'000, .seeds = 4},
      {.name = "whole", .make_policy = make_whole, .most_bytes = 14'000, .seeds = 4},
      {.name = "gates", .make_policy = make_gates, .most_bytes = 10'000, .seeds = 20},
  }};
  const auto* found = std::ranges::find(kRivals, name, &Strategy::name);
  return found == kRivals.end() ? nullptr : found;
}

}  // namespace mixcast::lab
