#include "origin/status/distribution.h"

#include <climits>
#include <cmath>
#include <numeric>

namespace mixcast {
namespace {

constexpr std::array kCounts{&RungCensus::viewers, &RungCensus::carriers, &RungCensus::lacking,
                             &RungCensus::climbing};

RungCensus sampled(const Distribution& distribution, std::size_t index) {
  const auto in = [&](const AudienceSummary& mesh) {
    return index < mesh.ladder.rungs.size() ? mesh.ladder.rungs[index] : RungCensus{};
  };
  // The audience's census is only the origin's mesh, where relays count as viewers of the highest rung.
  RungCensus all = in(distribution.meshes);
  const int relays = distribution.meshes.relays + static_cast<int>(distribution.edges.size());
  if (index == 0) all.viewers = std::max(all.viewers - relays, 0);
  for (const tracking::EdgeReport& edge : distribution.edges) {
    for (const auto count : kCounts)
      all.*count = static_cast<int>(std::min<double>(1.0 * all.*count + in(edge.audience).*count, INT_MAX));
  }
  return all;
}

}  // namespace

int room_of(const tracking::EdgeReport& edge) {
  return std::accumulate(edge.rooms.begin(), edge.rooms.end(), 0);
}

// Trackers take the reports of only a few viewers at each address, so their census is a sample. Only the
// viewers are counted whole.
RungCensus Distribution::census(std::size_t index) const {
  double sample = 0;
  for (std::size_t i = 0; i < level.rungs.size(); ++i) sample += sampled(*this, i).viewers;
  const double scale = std::max((1.0 * meshes.viewers - meshes.shed) / std::max(sample, 1.0), 1.0);
  RungCensus all = sampled(*this, index);
  for (const auto count : kCounts)
    all.*count = static_cast<int>(std::min<double>(std::round(all.*count * scale), INT_MAX));
  all.viewers = static_cast<int>(std::min<std::int64_t>(heads.rungs[kTopRung + index], INT_MAX));
  return all;
}

tracking::Figures Distribution::figures_of(const std::string& edge) const {
  const auto found = std::ranges::find(figures, edge, &tracking::NamedFigures::edge);
  return found == figures.end() ? tracking::Figures{} : found->figures;
}

Rate Distribution::from_servers() const {
  double kbps = from_origin.to_kbps();
  for (const tracking::EdgeReport& edge : edges) kbps += edge.sending.to_kbps();
  return Rate::kbps(kbps);
}

Rate Distribution::watched() const {
  double kbps = unmeasured.to_kbps();
  if (level.rungs.empty()) kbps += static_cast<double>(heads.playing + heads.stalled) * input.to_kbps();
  for (std::size_t i = 0; i < level.rungs.size(); ++i)
    kbps += static_cast<double>(heads.rungs[kTopRung + i]) * level.rungs[i].rate.to_kbps();
  return Rate::kbps(kbps);
}

std::vector<Metric> Distribution::metrics() const {
  std::vector<Metric> all{
      {"servers_sending_bytes_per_second", "What the origin and the edges send.", from_servers()},
      {"audience_watched_bytes_per_second", "What a CDN alone would send to this audience.", watched()}};
  const auto add = [&](std::string_view label, const std::string& value,
                       std::initializer_list<Metric> metrics) {
    for (const Metric& metric : metrics)
      all.emplace_back(metric).labels = fmt::format("{{{}={:?}}}", label, value);
  };
  for (std::size_t i = 0; i < level.ladder.size(); ++i) {
    const RungCensus rung = census(i);
    add("rung", level.ladder[i].name,
        {{"rung_viewers", "Viewers who watch the rung.", rung.viewers},
         {"rung_carriers", "Viewers who pass the rung on without watching it.", rung.carriers},
         {"rung_lacking_viewers", "Viewers who find no supplier for one of the rung's lanes.", rung.lacking},
         {"rung_climbing_viewers", "Viewers of the rung who may have a higher one, and want it.",
          rung.climbing},
         {"rung_bytes_per_second", "The rung's bitrate.", level.rungs[i].rate}});
  }
  for (const tracking::EdgeReport& edge : edges) {
    const tracking::Figures own = figures_of(edge.certificate.name);
    add("edge", edge.certificate.name,
        {{"listed_edge_viewers", "The edge's viewers, by mesh and HTTP.", own.experience.heads.viewers()},
         {"listed_edge_load_ratio", "The edge's load: 0 at rest, 1 when it is full.", own.load},
         {"listed_edge_on_time_ratio", "The share of their last seconds in which its viewers had video.",
          own.experience.heads.on_time_share()},
         {"listed_edge_room_viewers", "How many more joiners the edge would admit.", room_of(edge)},
         {"listed_edge_busy_ratio", "The share of a core that the edge's busiest shard takes.", edge.busy},
         {"listed_edge_sending_bytes_per_second", "What the edge sends.", edge.sending}});
  }
  std::ranges::stable_sort(all, {}, &Metric::name);
  return all;
}

}  // namespace mixcast
