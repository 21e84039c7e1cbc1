#pragma once

#include <vector>

// The one problem that a receiver solves, for lanes and for repairs alike: which neighbor supplies how much
// of each need.
//
//   need --(route: cost a unit)--> supplier --(tier 1, tier 2, ...: rising cost a unit)--> sink
//     `--------------------------(unmet: cost a unit)-------------------------------------^
//
// Tiers make a supplier's cost convex, as a queue is: its later packets arrive later. The unmet arc keeps
// every instance feasible, and its cost says which need goes short first. Costs are estimates from stale
// adverts, and other receivers want the same suppliers, so a plan is a request: the sender has the last word.
namespace mixcast::schedule {

struct Need {
  int units = 0;
  int unmet_cost = 0;
};

struct Route {
  int need = 0;
  int supplier = 0;
  int cost = 0;
};

struct Tier {
  int supplier = 0;
  int units = 0;
  int cost = 0;
};

struct Problem {
  int suppliers = 0;
  std::vector<Need> needs;
  std::vector<Route> routes;
  std::vector<Tier> tiers;
};

struct Share {
  int need = 0;
  int supplier = 0;
  int units = 0;
};

// A plan of least total cost, in the order of the routes.
[[nodiscard]] std::vector<Share> assign(const Problem& problem);
using Solver = decltype(&assign);

}  // namespace mixcast::schedule
