#include "origin/status/distribution.h"

#include <climits>
#include <cmath>
#include <numeric>

namespace mixcast {
namespace {

constexpr std::array kCounts{&RungCensus::viewers, &RungCensus::carriers, &RungCensus::lacking,
                             &RungCensus::climbing};

double base_kbps(const Distribution& distribution) {
  const Level& level = distribution.level;
  return (level.rungs.empty() ? distribution.input : level[level.base()].rate).to_kbps();
}

RungCensus sampled(const Distribution& distribution, std::size_t index) {
  const auto in = [&](const AudienceSummary& mesh) {
    return index < mesh.ladder.rungs.size() ? mesh.ladder.rungs[index] : RungCensus{};
  };
  // The audience's census is only the origin's mesh, where relays count as viewers of the highest rung.
  RungCensus all = in(distribution.audience);
  for (const tracking::EdgeReport& edge : distribution.edges) {
    for (const auto count : kCounts)
      all.*count = static_cast<int>(std::min<double>(1.0 * all.*count + in(edge.audience).*count, INT_MAX));
  }
  if (index == 0) all.viewers = std::max(all.viewers - distribution.audience.relays, 0);
  return all;
}

}  // namespace

int room_of(const tracking::EdgeReport& edge) {
  return std::accumulate(edge.rooms.begin(), edge.rooms.end(), 0);
}

// Trackers take the reports of only a few viewers at each address, so their census is a sample.
RungCensus Distribution::census(std::size_t index) const {
  double sample = 0;
  for (std::size_t i = 0; i < level.rungs.size(); ++i) sample += sampled(*this, i).viewers;
  const double scale = std::max((1.0 * audience.viewers - audience.shed) / std::max(sample, 1.0), 1.0);
  RungCensus all = sampled(*this, index);
  for (const auto count : kCounts)
    all.*count = static_cast<int>(std::min<double>(std::round(all.*count * scale), INT_MAX));
  return all;
}

Rate Distribution::from_servers() const {
  double kbps = origin_mesh.to_kbps() + origin_http_viewers * base_kbps(*this);
  for (const tracking::EdgeReport& edge : edges) kbps += edge.sending.to_kbps();
  return Rate::kbps(kbps);
}

Rate Distribution::watched() const {
  const double in_mesh = std::max<double>(audience.receiving, audience.viewers * audience.playing_share);
  const double at_base =
      1.0 * origin_http_viewers + audience.http_viewers + (level.rungs.empty() ? in_mesh : 0);
  double kbps = at_base * base_kbps(*this);
  for (std::size_t i = 0; i < level.rungs.size(); ++i)
    kbps += census(i).viewers * level.rungs[i].rate.to_kbps();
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
        {{"rung_viewers", "Viewers in the mesh who watch the rung.", rung.viewers},
         {"rung_carriers", "Viewers who pass the rung on without watching it.", rung.carriers},
         {"rung_lacking_viewers", "Viewers who find no supplier for one of the rung's lanes.", rung.lacking},
         {"rung_climbing_viewers", "Viewers of the rung who may have a higher one, and want it.",
          rung.climbing},
         {"rung_bytes_per_second", "The rung's bitrate.", level.rungs[i].rate}});
  }
  for (const tracking::EdgeReport& edge : edges) {
    add("edge", edge.certificate.name,
        {{"listed_edge_viewers", "The edge's viewers, by mesh and HTTP.",
          1.0 * edge.audience.viewers + edge.audience.http_viewers},
         {"listed_edge_room_viewers", "How many more joiners the edge would admit.", room_of(edge)},
         {"listed_edge_busy_ratio", "The share of a core that the edge's busiest shard takes.", edge.busy},
         {"listed_edge_sending_bytes_per_second", "What the edge sends.", edge.sending}});
  }
  std::ranges::stable_sort(all, {}, &Metric::name);
  return all;
}

}  // namespace mixcast
