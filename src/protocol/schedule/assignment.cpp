#include "protocol/schedule/assignment.h"

// LEMON's graphs copy a node record before they fill it in.
#if !defined(__clang__)
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#endif

#include <lemon/network_simplex.h>
#include <lemon/smart_graph.h>

#include "base/check.h"

namespace mixcast::schedule {
namespace {

using Graph = lemon::SmartDigraph;

// Shows LEMON a vector as a map from its nodes or arcs.
template <typename Item>
struct ById {
  using Key = Item;
  using Value = int;
  int operator[](Item item) const { return values[Graph::id(item)]; }
  std::vector<int> values;
};

struct Network {
  void add_arc(int from, int to, int units, int unit_cost) {
    graph.addArc(Graph::nodeFromId(from), Graph::nodeFromId(to));
    capacity.values.push_back(units);
    cost.values.push_back(unit_cost);
  }

  Graph graph;
  ById<Graph::Node> supply;
  ById<Graph::Arc> capacity;
  ById<Graph::Arc> cost;
};

// Nodes are the needs, the suppliers and the sink, in that order. The first arcs are the routes.
void build(const Problem& problem, Network& network) {
  const int needs = static_cast<int>(problem.needs.size());
  const int sink = needs + problem.suppliers;
  for (int node = 0; node <= sink; ++node) network.graph.addNode();
  network.supply.values.resize(sink + 1);

  for (const Route& route : problem.routes) {
    network.add_arc(route.need, needs + route.supplier, problem.needs[route.need].units, route.cost);
  }
  for (const Tier& tier : problem.tiers) network.add_arc(needs + tier.supplier, sink, tier.units, tier.cost);
  for (int i = 0; i < needs; ++i) {
    const Need& need = problem.needs[i];
    network.add_arc(i, sink, need.units, need.unmet_cost);
    network.supply.values[i] = need.units;
    network.supply.values[sink] -= need.units;
  }
}

}  // namespace

std::vector<Share> assign(const Problem& problem) {
  if (problem.routes.empty()) return {};
  Network network;
  build(problem, network);

  using Simplex = lemon::NetworkSimplex<Graph>;
  Simplex simplex(network.graph);
  const auto outcome =
      simplex.upperMap(network.capacity).costMap(network.cost).supplyMap(network.supply).run();
  MIXCAST_CHECK(outcome == Simplex::OPTIMAL);

  std::vector<Share> shares;
  for (int arc = 0; const Route& route : problem.routes) {
    const int units = simplex.flow(Graph::arcFromId(arc++));
    if (units > 0) shares.push_back({route.need, route.supplier, units});
  }
  return shares;
}

}  // namespace mixcast::schedule
