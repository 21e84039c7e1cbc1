#include "mesh/reporter.h"

namespace mixcast {

Reporter::Reporter(Instant now, Exchange& exchange, const Lanes& lanes, const Playback& playback,
                   TrackerClient& trackers, bool relay)
    : exchange_(exchange),
      lanes_(lanes),
      playback_(playback),
      trackers_(trackers),
      relay_(relay),
      reported_(now) {}

void Reporter::tick(Instant now) {
  const bool receiving = exchange_.store.flowing(now) || now - exchange_.store.last_verified() < 1s;
  if (now - reported_ < (playback_.playing() ? 500ms : 100ms)) return;
  const auto sent = static_cast<std::int64_t>(exchange_.counters.bytes_sent - reported_bytes_);
  trackers_.set_presence({.receiving = receiving,
                          .spare_lanes = exchange_.supplier.free_places(),
                          .upload_capacity = exchange_.uplink.capacity(),
                          .upload_used = Rate::of(sent, now - reported_),
                          .decode_age = exchange_.store.decode_age(),
                          .on_time_share = playback_.on_time_share(),
                          .waiting = !playback_.playing(),
                          .relay = relay_,
                          .play_age = playback_.delay()});
  report_sources(now);
  reported_ = now;
  reported_bytes_ = exchange_.counters.bytes_sent;
}

void Reporter::report_sources(Instant now) {
  Neighbor* origin = trackers_.beacon() ? exchange_.neighbors.find(trackers_.beacon()->origin) : nullptr;
  if (origin == nullptr) return;
  wire::Sources sources;
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) sources.roots[lane] = lanes_[lane].root(now);
  exchange_.neighbors.post(*origin, sources);
}

}  // namespace mixcast
