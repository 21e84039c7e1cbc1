#include "protocol/mesh/reporter.h"

#include <cmath>

namespace mixcast {
namespace {

constexpr double kOwnShare = 1.5;    // Of the stream: what a viewer takes of an uplink, with its reserves.
constexpr Duration kLanMemory = 2s;  // Longer than from one keyframe to the next.

tracking::Sources sources_of(Instant now, const Lanes& lanes, const Neighborhood& neighbors) {
  tracking::Sources sources;
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    const auto& placed = lanes[lane].changing() ? lanes[lane].next() : lanes[lane].current();
    const Neighbor* supplier = placed ? neighbors.find(placed->supplier) : nullptr;
    if (supplier == nullptr) continue;
    sources[lane] = {supplier->peer, lanes[lane].changing() ? std::uint16_t{0} : lanes[lane].root(now)};
  }
  return sources;
}

}  // namespace

Reporter::Reporter(Instant now, Duration startup, const Playback& playback, TrackerClient& trackers,
                   bool relay, Conduct* conduct)
    : playback_(playback),
      trackers_(trackers),
      relay_(relay),
      conduct_(conduct),
      meter_(now - startup),
      now_(now),
      reported_(now) {}

void Reporter::state(Instant now, Swarm& swarm) {
  Exchange& exchange = swarm.exchange();
  const Store& store = swarm.store();
  // Connections cost a tracker more, so over those a viewer that has had nothing yet states nothing, unless
  // it must prove that it is captive.
  const bool states = !swarm.neighbors().transport().connects || store.last_verified() != kLongAgo ||
                      exchange.counters().coded_sent > 0 || trackers_.reach() == Reach::kSymmetric;
  auto statement =
      states ? exchange.poll_statement(now, sources_of(now, swarm.lanes(), swarm.neighbors())) : std::nullopt;
  if (!statement) return;
  statement->rung = swarm.rung();
  trackers_.state(std::move(*statement));
}

void Reporter::add_lan(Instant now, Swarm& swarm, const ViewerStats& stats, Presence& presence) {
  const auto bytes =
      static_cast<std::int64_t>(stats.lan_bytes - std::exchange(reported_lan_bytes_, stats.lan_bytes));
  const Duration span = now - reported_;
  lan_kbps_ += (Rate::of(bytes, span).to_kbps() - lan_kbps_) *
               std::min(to_seconds(span) / to_seconds(kLanMemory), 1.0);
  presence.from_lan = Rate::kbps(std::floor(lan_kbps_));
  // What stays inside a LAN must not count as the mesh's, where it would buy others a rung that nobody
  // carries.
  if (!swarm.neighbors().lan().bids_as_leaf()) return;
  presence.spare_lanes = 0;
  presence.upload_capacity = std::min(presence.upload_capacity, swarm.store().stream_rate() * kOwnShare);
}

void Reporter::tick(Instant now, const Switcher& swarms, const ViewerStats& stats, bool shed, Rate net_rate) {
  now_ = now;
  for (Swarm* swarm : swarms.all()) state(now, *swarm);
  const Exchange& exchange = swarms.watched().exchange();
  const Store& store = swarms.watched().store();
  const bool receiving = store.flowing(now) || now - store.last_verified() < 1s;
  if (now - reported_ < (playback_.playing() ? 500ms : 100ms)) return;
  const auto sent = static_cast<std::int64_t>(exchange.counters().bytes_sent - reported_bytes_);
  // A shard names its carriers for the rung that they carry.
  Swarm* carried = trackers_.edge() && swarms.presence().carried != kWholeStream
                       ? swarms.find(swarms.presence().carried)
                       : nullptr;
  Presence presence{
      .receiving = receiving,
      .spare_lanes = (carried != nullptr ? carried->exchange() : exchange).supplier().free_places(),
      .upload_capacity = exchange.uplink().capacity(),
      .upload_used = Rate::of(sent, now - reported_),
      .decode_age = store.decode_age(),
      .on_time_share = playback_.on_time_share(),
      .waiting = !playback_.playing(),
      .relay = relay_,
      .shed = shed,
      .reports_elsewhere = reports_elsewhere_,
      .play_age = playback_.delay(),
      .net_rate = net_rate,
      .ladder = swarms.presence()};
  add_lan(now, swarms.watched(), stats, presence);
  if (meter_.start()) trackers_.set_viewing(*meter_.start(), meter_.viewing(now, stats));
  if (conduct_ != nullptr) conduct_->amend(presence);
  trackers_.set_presence(presence);
  reported_ = now;
  reported_bytes_ = exchange.counters().bytes_sent;
}

}  // namespace mixcast
