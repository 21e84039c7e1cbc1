#pragma once

#include <deque>

#include "protocol/mesh/viewer.h"

namespace mixcast {

// Tells the page when its viewer needs an edge's HTTP stream, and gives the viewer what the mesh does not
// supply of that. So the viewer fetches no backlog, counts as playing, and passes the video on to neighbors
// that have lost their edge.
class StreamBacking {
 public:
  explicit StreamBacking(Viewer& viewer) : viewer_(viewer) {}

  void set_delay(DelayRange delay) { delay_ = delay; }

  void take(Instant now, Rung rung, ByteView whole) {
    if (rung != viewer_.channel().rung) return;
    Reader in{whole};
    if (auto body = Body::read(viewer_.channel(), in)) held_.push_back(std::move(*body));
    release(now);
  }

  // At least every 50 ms. Without its edge, the viewer's suppliers have nothing to give.
  void tick(Instant now, bool edge_is_lost) {
    edge_is_lost_ = edge_is_lost;
    release(now);
    watch_buffer(now);
  }

  [[nodiscard]] Backing backing(Instant now) const {
    const bool flows = now - taken_ < kLongestSilence;
    return {.works = flows, .carries = flows, .delay = delay_};
  }

  // Whether the mesh has yet to continue what the stream has brought.
  [[nodiscard]] bool is_played(Instant now) const {
    const HeldSegment* last = last_in_row();
    return now - taken_ < viewer_.playback().delay() &&
           (last == nullptr || last->body()->born() <= taken_born_);
  }

  // Whether the picture is about to stop, though the event goes on and the downlink has room.
  [[nodiscard]] bool starves() const { return starves_; }

 private:
  // Repairs bring the other two.
  static constexpr int kEnoughLanes = wire::kLanes - 2;
  static constexpr Duration kLongestSilence = 1100ms;
  static constexpr Duration kOpeningAStream = 500ms;
  // A second source would only fill the downlink further, and spoil the step down.
  static constexpr Duration kAfterFullDownlink = 3s;

  // The stream is quicker than the mesh, and would hide whether that suffices. So a viewer that has lanes
  // gets a segment only at the last moment.
  void release(Instant now) {
    const auto clock = held_.empty() ? std::nullopt : viewer_.trackers().event_time(now);
    if (!clock) return held_.clear();
    const Playback& playback = viewer_.playback();
    const Duration due =
        std::max(playback.playing() ? playback.delay() - tuning::kTwoTries : 0ms, tuning::kLiveAge);
    const bool waits = supplied_lanes() >= kEnoughLanes && !edge_is_lost_;
    for (; !held_.empty() && (!waits || *clock - held_.front().born() >= due); held_.pop_front()) {
      Body& body = held_.front();
      const HeldSegment* own = viewer_.store().find(body.header().id);
      if (body.rung() != viewer_.channel().rung || (own != nullptr && own->body())) continue;
      taken_ = now;
      taken_born_ = body.born();
      viewer_.handle_whole(now, std::move(body));
    }
  }

  // While the encoder pauses, no neighbor is ahead, and a whole audience must not turn to the edges.
  void watch_buffer(Instant now) {
    const Playback& playback = viewer_.playback();
    if (viewer_.neighbors().full() || &playback.store() != &viewer_.store()) full_at_ = now;
    const HeldSegment* last = last_in_row();
    const Duration age = last != nullptr ? now - last->born() : now - playback.played_at() + playback.delay();
    const Duration due = std::max(playback.delay(), delay_.least);
    if (!playback.playing() || now - full_at_ < kAfterFullDownlink || age < tuning::kLiveAge) {
      starves_ = false;
    } else if (!starves_ && delay_.least > 0ms && age > std::max(due - kOpeningAStream, kLongestSilence)) {
      const SegmentId ahead = (last != nullptr ? last->header().id : playback.cursor()) +
                              viewer_.store().segments_in(tuning::kStillLive);
      const auto is_ahead = [&](const Neighbor* each) { return each->holdings.newest > ahead; };
      starves_ = std::ranges::any_of(viewer_.neighbors().all(), is_ahead);
    }
  }

  [[nodiscard]] const HeldSegment* last_in_row() const {
    return viewer_.playback().store().last_in_row(viewer_.playback().cursor());
  }

  [[nodiscard]] int supplied_lanes() const {
    int count = 0;
    for (wire::Lane lane = 0; lane < wire::kLanes; ++lane)
      count += viewer_.swarm().lanes()[lane].current() ? 1 : 0;
    return count;
  }

  Viewer& viewer_;
  std::deque<Body> held_;
  DelayRange delay_;
  bool edge_is_lost_ = false;
  bool starves_ = false;
  Instant full_at_ = kLongAgo;
  Instant taken_ = kLongAgo;
  EventTime taken_born_;
};

}  // namespace mixcast
