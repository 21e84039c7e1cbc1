#pragma once

#include "protocol/mesh/viewer.h"

namespace mixcast {

// Gives a viewer what the page takes from an edge's HTTP stream, while the mesh does not supply it. So the
// viewer fetches no backlog, counts as playing, and passes the video on to neighbors that have lost their
// edge.
class StreamBacking {
 public:
  explicit StreamBacking(Viewer& viewer) : viewer_(viewer) {}

  void set_least_delay(Duration least) { least_delay_ = least; }

  // Its suppliers then have nothing to give.
  void set_edge_is_lost(bool lost) { edge_is_lost_ = lost; }

  void take(Instant now, Rung rung, ByteView whole) {
    if (rung != viewer_.channel().rung || (supplied_lanes() >= kEnoughLanes && !edge_is_lost_)) return;
    Reader in{whole};
    auto body = Body::read(viewer_.channel(), in);
    if (!body) return;
    taken_ = now;
    viewer_.handle_whole(now, std::move(*body));
  }

  [[nodiscard]] Backing backing(Instant now) const {
    const bool flows = now - taken_ < kLongestSilence;
    const bool on_radio = least_delay_ > 0ms && viewer_.exchange().uplink().metered();
    return {
        .works = flows, .carries = flows, .delay = {.least = least_delay_ + (on_radio ? kRadioHiccup : 0ms)}};
  }

  // Whether the viewer's picture may still be the stream's, and so says nothing of the mesh.
  [[nodiscard]] bool is_played(Instant now) const { return now - taken_ < viewer_.playback().delay(); }

 private:
  // Repairs bring the other two. The stream is quicker than the mesh, and would hide whether that suffices.
  static constexpr int kEnoughLanes = wire::kLanes - 2;
  static constexpr Duration kLongestSilence = 1100ms;
  // Most pages that share nothing are on phones, whose links stop for about this long now and then.
  static constexpr Duration kRadioHiccup = 800ms;

  [[nodiscard]] int supplied_lanes() const {
    int count = 0;
    for (wire::Lane lane = 0; lane < wire::kLanes; ++lane)
      count += viewer_.swarm().lanes()[lane].current() ? 1 : 0;
    return count;
  }

  Viewer& viewer_;
  Duration least_delay_{};
  bool edge_is_lost_ = false;
  Instant taken_ = kLongAgo;
};

}  // namespace mixcast
