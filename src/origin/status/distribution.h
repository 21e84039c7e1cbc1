#pragma once

#include "edge/tracker/edge_directory.h"
#include "host/metrics/vitals.h"

namespace mixcast {

// Who gets which rung, and what that costs the servers.
struct Distribution {
  Level level;
  AudienceSummary audience;
  std::vector<tracking::EdgeReport> edges;
  std::vector<std::string> lost_edges;
  Rate origin_mesh;             // What the origin sends by UDP.
  int origin_http_viewers = 0;  // They are not in `audience`.
  Rate input;

  [[nodiscard]] RungCensus census(std::size_t index) const;
  // The origin and the edges. Relays are not counted.
  [[nodiscard]] Rate from_servers() const;
  // What a CDN alone would send: one stream for each viewer. HTTP viewers count at the base rung.
  [[nodiscard]] Rate watched() const;
  [[nodiscard]] std::vector<Metric> metrics() const;
};

// How many more joiners it would admit.
[[nodiscard]] int room_of(const tracking::EdgeReport& edge);

}  // namespace mixcast
