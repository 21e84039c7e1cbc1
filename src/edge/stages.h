#pragma once

#include "edge/run_edge.h"
#include "host/metrics/vitals.h"

namespace mixcast {

// One of the links that an edge serves.
struct Stage {
  std::string name;   // Its metrics' label. Only a lone stage may have none.
  double weight = 1;  // For its share of the uplink, the shards and the web server.
  EdgeOptions options;
  EdgeConfig config;
  ViewerConfig feeder;
};

// Each comes with the whole edge's uplink, shards and first port, and is left with its share of them. Shares
// are fixed, since what one stage had lent to a crowd it could not get back (journal/stages.md).
Result<> share_out(std::span<Stage> stages);

// The edge is unhealthy only if all its stages are, or a load balancer would take it from the others.
[[nodiscard]] Vitals join_vitals(std::span<const Stage> stages, std::span<const Vitals> vitals);

// Runs each on threads of its own, behind one web server, until all have ended. Fails if all have failed.
Result<> run_stages(std::vector<Stage> stages, const std::function<void(Vitals)>& report);

}  // namespace mixcast
