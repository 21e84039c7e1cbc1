#include "protocol/mesh/reporter.h"

namespace mixcast {

Reporter::Reporter(Instant now, const Neighborhood& neighbors, const Store& store, Exchange& exchange,
                   const Lanes& lanes, const Playback& playback, TrackerClient& trackers, bool relay)
    : neighbors_(neighbors),
      store_(store),
      exchange_(exchange),
      lanes_(lanes),
      playback_(playback),
      trackers_(trackers),
      relay_(relay),
      reported_(now) {}

void Reporter::tick(Instant now, bool shed, Rate net_rate) {
  // A browser that has had nothing yet has nothing to state, unless it must prove that it is captive.
  const bool states = !exchange_.in_browser() || store_.last_verified() != kLongAgo ||
                      exchange_.counters().coded_sent > 0 || trackers_.reach() == Reach::kSymmetric;
  if (auto statement = states ? exchange_.poll_statement(now, sources(now)) : std::nullopt)
    trackers_.state(std::move(*statement));
  const bool receiving = store_.flowing(now) || now - store_.last_verified() < 1s;
  if (now - reported_ < (playback_.playing() ? 500ms : 100ms)) return;
  const auto sent = static_cast<std::int64_t>(exchange_.counters().bytes_sent - reported_bytes_);
  trackers_.set_presence({.receiving = receiving,
                          .spare_lanes = exchange_.supplier().free_places(),
                          .upload_capacity = exchange_.uplink().capacity(),
                          .upload_used = Rate::of(sent, now - reported_),
                          .decode_age = store_.decode_age(),
                          .on_time_share = playback_.on_time_share(),
                          .waiting = !playback_.playing(),
                          .relay = relay_,
                          .shed = shed,
                          .play_age = playback_.delay(),
                          .net_rate = net_rate});
  reported_ = now;
  reported_bytes_ = exchange_.counters().bytes_sent;
}

tracking::Sources Reporter::sources(Instant now) const {
  tracking::Sources sources;
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    const auto& placed = lanes_[lane].changing() ? lanes_[lane].next() : lanes_[lane].current();
    const Neighbor* supplier = placed ? neighbors_.find(placed->supplier) : nullptr;
    if (supplier == nullptr) continue;
    sources[lane] = {supplier->peer, lanes_[lane].changing() ? std::uint16_t{0} : lanes_[lane].root(now)};
  }
  return sources;
}

}  // namespace mixcast
