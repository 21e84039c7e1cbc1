#pragma once

#include "edge/tracker/edge_directory.h"
#include "host/metrics/vitals.h"

namespace mixcast {

// Who gets which rung, and what that costs the servers.
struct Distribution {
  Level level;
  AudienceSummary meshes;
  Headcount heads;
  std::vector<tracking::EdgeReport> edges;
  std::vector<tracking::NamedFigures> figures;
  std::vector<std::string> lost_edges;
  Rate from_origin;
  Rate unmeasured;  // See Totals.
  Rate input;

  [[nodiscard]] RungCensus census(std::size_t index) const;
  // Empty until the edge has sent some.
  [[nodiscard]] tracking::Figures figures_of(const std::string& edge) const;
  // The origin and the edges. Relays are not counted.
  [[nodiscard]] Rate from_servers() const;
  // What a CDN alone would send: one stream for each viewer.
  [[nodiscard]] Rate watched() const;
  [[nodiscard]] std::vector<Metric> metrics() const;
};

// How many more joiners it would admit.
[[nodiscard]] int room_of(const tracking::EdgeReport& edge);

}  // namespace mixcast
