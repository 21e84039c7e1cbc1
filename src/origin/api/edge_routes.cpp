#include "origin/api/requests.h"
#include "origin/api/routes.h"

namespace mixcast::api {
namespace {

constexpr std::size_t kMaxDrainedEdges = 1000;

// Null if it is not among them.
json find_edge(const json& edges, const std::string& name) {
  for (const json& edge : edges) {
    if (edge.at("name") == name) return edge;
  }
  return {};
}

}  // namespace

// A drained edge stays in the list while it is down, so that it can be put back.
json describe_edges(const json& status, const Snapshot& now) {
  json edges = status.at("distribution").at("edges");
  std::set<std::string> absent = now.settings.drained_edges;
  for (json& edge : edges) edge["drained"] = absent.erase(edge["name"].get<std::string>()) > 0;
  for (const std::string& name : absent) {
    edges.push_back({{"name", name},
                     {"connected", false},
                     {"drained", true},
                     {"url", ""},
                     {"viewers", 0},
                     {"http_viewers", 0},
                     {"region", nullptr},
                     {"load", 0},
                     {"on_time", nullptr},
                     {"stalled", 0},
                     {"unmeasured", 0},
                     {"room", 0},
                     {"busy", 0},
                     {"sending_kbps", 0}});
  }
  return edges;
}

Reply list_edges(const Call& call) {
  return read_settings(call, [&status = call.status](const Snapshot& now) {
    return answer({{"edges", describe_edges(status, now)}});
  });
}

Reply change_edge(const Call& call) {
  const auto drained = parse_drained(call.request.body);
  if (!drained) return tl::unexpected{drained.error()};
  json edge = find_edge(describe_edges(call.status, *call.controls.store->now()), call.name);
  if (edge.is_null())
    return refuse(404, "no_such_edge", "no edge named '{}' is connected, lost or drained", call.name);
  edge["drained"] = *drained;
  const auto edit = [name = call.name, drained = *drained](Settings& settings) -> Outcome<> {
    settings.set_drained(name, drained, wall_clock());
    if (settings.drained_edges.size() <= kMaxDrainedEdges) return {};
    return refuse(409, "too_many", "at most {} edges can be drained", kMaxDrainedEdges);
  };
  return change(call, edit, [edge](const Snapshot&) { return answer(edge); });
}

}  // namespace mixcast::api
