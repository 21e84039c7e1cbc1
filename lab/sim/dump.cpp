#include "lab/sim/dump.h"

#include <fstream>

namespace mixcast::lab {
namespace {

// Calls column(name, value) for each.
template <typename Column>
void columns(const World& world, HostId id, const ViewerStats& stats, Column column) {
  const Host& host = world.hosts[id];
  column("host", id);
  column("address", address_of({id}).to_string());
  column("class", world.scenario.audience.classes[host.viewer_class].name);
  column("region", host.region);
  column("arrived_ms", host.arrives / 1ms);
  column("access_ms", host.access / 1ms);
  column("true_uplink_kbps", host.upload.bits_per_second / 1000);
  column("uplink_kbps", stats.uplink.bits_per_second / 1000);
  column("decode_age_ms", stats.decode_age / 1ms);
  column("neighbors", stats.neighbors);
  column("played", stats.played);
  column("skipped", stats.skipped);
  column("coded_received", stats.coded_received);
  column("coded_redundant", stats.coded_redundant);
  column("coded_repairs", stats.coded_repairs);
  column("coded_sent", stats.coded_sent);
  column("bytes_sent", stats.bytes_sent);
  column("control_bytes", stats.control_bytes);
  column("dropped", stats.dropped);
  column("poisoned", stats.poisoned);
  column("banned", stats.banned);
  column("waiting", stats.waiting);
  column("home_lane", stats.home_lane);
  std::string lanes;
  for (const LaneStats& lane : stats.lanes) {
    lanes += fmt::format("{},{},{},{} ", lane.supplier ? lane.supplier->to_string() : "none", lane.hops,
                         lane.age / 1ms, lane.receivers);
  }
  column("lanes(supplier,hops,age_ms,receivers)", lanes);
}

}  // namespace

Result<> dump_viewers(Simulation& simulation, const std::filesystem::path& file) {
  const World& world = simulation.world();
  std::ofstream out(file);
  const char* gap = "";
  const auto cell = [&](const auto& value) { out << std::exchange(gap, "\t") << value; };
  columns(world, kOriginHost, {}, [&](const char* name, const auto&) { cell(name); });
  for (HostId id = 0; id < std::ssize(world.hosts); ++id) {
    gap = "\n";
    if (const auto stats = simulation.viewer_stats(id)) {
      columns(world, id, *stats, [&](const char*, const auto& value) { cell(value); });
    }
  }
  if (!(out << std::endl)) return fail("{}: cannot be written", file.string());
  return {};
}

}  // namespace mixcast::lab
