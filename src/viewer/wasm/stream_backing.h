#pragma once

#include <deque>

#include "protocol/mesh/viewer.h"

namespace mixcast {

// Gives a viewer what the page takes from an edge's HTTP stream, as far as the mesh does not supply it. So
// the viewer fetches no backlog, counts as playing, and passes the video on to neighbors that have lost their
// edge.
class StreamBacking {
 public:
  explicit StreamBacking(Viewer& viewer) : viewer_(viewer) {}

  void set_delay(DelayRange delay) { delay_ = {delay.least, delay.most, true}; }

  void take(Instant now, Rung rung, ByteView whole) {
    offered_ = now;
    if (rung != viewer_.channel().rung) return;
    Reader in{whole};
    if (auto body = Body::read(viewer_.channel(), in)) held_.push_back(std::move(*body));
    release(now);
  }

  // At least every 50 ms. Without its edge, the viewer's suppliers have nothing to give.
  void tick(Instant now, bool edge_is_lost) {
    edge_is_lost_ = edge_is_lost;
    release(now);
  }

  [[nodiscard]] Backing backing(Instant now) const {
    const bool flows = now - taken_ < kLongestSilence;
    return {.works = flows, .carries = flows, .delay = delay_, .shares_line = shares_line(now)};
  }

  // Whether the mesh has yet to continue what the stream has brought. After a fault a viewer plays out what
  // it holds, and may then skip, so only new video shows that it does.
  [[nodiscard]] bool is_played(Instant now) const {
    const HeldSegment* last = last_in_row();
    const bool plays_out =
        viewer_.playback().delay() > kFresh && (last == nullptr || now - last->born() > kFresh);
    if (plays_out && shares_line(now) && !line_is_full()) return true;
    return now - taken_ < viewer_.playback().delay() &&
           (last == nullptr || last->body()->born() <= taken_born_);
  }

  [[nodiscard]] bool line_is_full() const { return viewer_.neighbors().full(); }

  // Whether a lower rung is about to relieve a full downlink. A stream would only delay that.
  [[nodiscard]] bool steps_down(Instant now) const {
    const Rung rung = viewer_.channel().rung;
    return line_is_full() && rung != kWholeStream && now - viewer_.playback().played_at() < kLongestHole &&
           (viewer_.trackers().level().below(rung) || &viewer_.playback().store() != &viewer_.store());
  }

  // Whether the neighbors get video that the mesh may not bring this viewer in time.
  [[nodiscard]] bool is_stuck(Instant now) const {
    if (viewer_.swarm().waits()) return true;
    const Playback& playback = viewer_.playback();
    if (!playback.playing() || steps_down(now)) return false;
    const HeldSegment* last = last_in_row();
    // It has given up this rung's lanes for another's, so this one ends on purpose.
    const bool cuts_over = supplied_lanes() == 0 && !viewer_.swarm().lanes().any_urgent(now);
    if (cuts_over && now - playback.played_at() < tuning::kTwoTries) return false;
    const Instant hole = last != nullptr ? last->born() : playback.played_at() - playback.delay();
    if (!line_is_full() && &playback.store() == &viewer_.store()) {
      // Until the longest, a pause of the encoder looks like a stream that moves. It must not send all to the
      // edge.
      const Duration patience =
          is_left_behind() ? std::clamp(playback.delay() - kOpening, kFresh, kLongestHole) : kLongestHole;
      return now - hole > patience && viewer_.exchange().stream_moves(now);
    }
    // A stream would share the line with a backlog, so the picture must stand, and fresh video must show that
    // the line has room.
    if (now - playback.played_at() < kOpening) return false;
    const HeldSegment* newest = viewer_.store().find(viewer_.store().holdings().newest);
    return newest != nullptr && newest->born() - hole > kLongestHole && now - newest->born() < kLongestHole;
  }

 private:
  // A hole that is younger may yet be repaired.
  static constexpr Duration kFresh = tuning::kLiveAge + tuning::kStillLive;
  static constexpr Duration kLongestHole = 2200ms;
  // For the page to hear of a hole, and for a stream to fill it.
  static constexpr Duration kOpening = 900ms;
  // Repairs bring the other two.
  static constexpr int kEnoughLanes = wire::kLanes - 2;
  static constexpr Duration kLongestSilence = 1100ms;

  // The stream is quicker than the mesh, and would hide whether that suffices. So a viewer that has lanes
  // gets a segment only at the last moment.
  void release(Instant now) {
    const auto clock = held_.empty() ? std::nullopt : viewer_.trackers().event_time(now);
    if (!clock) return held_.clear();
    const Playback& playback = viewer_.playback();
    const Duration due = std::max(playback.playing() ? playback.delay() - tuning::kTwoTries : 0ms,
                                  viewer_.neighbors().live_age());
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

  [[nodiscard]] bool shares_line(Instant now) const { return now - offered_ < kLongestSilence; }

  [[nodiscard]] const HeldSegment* last_in_row() const {
    return viewer_.playback().store().last_in_row(viewer_.playback().cursor());
  }

  // Whether a neighbor has video from well behind the hole. The last few segments before a pause reach only
  // some.
  [[nodiscard]] bool is_left_behind() const {
    const HeldSegment* last = last_in_row();
    const SegmentId hole = last != nullptr ? last->header().id + 1 : viewer_.playback().cursor();
    const SegmentId ahead = hole + viewer_.store().segments_in(tuning::kStillLive);
    return std::ranges::any_of(viewer_.neighbors().all(),
                               [&](const Neighbor* each) { return each->holdings.newest > ahead; });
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
  Instant offered_ = kLongAgo;
  Instant taken_ = kLongAgo;
  EventTime taken_born_;
};

}  // namespace mixcast
