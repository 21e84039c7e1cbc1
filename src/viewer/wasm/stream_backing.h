#pragma once

#include <deque>

#include "protocol/delivery/handover.h"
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

  // For how long it can play on.
  [[nodiscard]] Duration in_hand(Instant now) const {
    const Playback& playback = viewer_.playback();
    return playback.playing() ? std::max<Duration>(held_until() + playback.delay() - now, 0ms) : 0ms;
  }

  // The number from which a stream is to go on: the first that it lacks, or better the switch point before
  // that, if a lower rung can come before it is due. 0 if it holds nothing.
  [[nodiscard]] SegmentId needs(Instant now) const {
    const Playback& playback = viewer_.playback();
    const HeldSegment* last = playback.playing() ? last_in_row() : nullptr;
    if (last == nullptr) return 0;
    const auto& lean = viewer_.lean();
    const Instant oldest = lean ? lean->from() - Playback::kSameBirth : now - playback.delay() + kOpening / 2;
    SegmentId first = last->body()->index().end();
    for (const auto& [id, piece] : playback.store().from(playback.cursor())) {
      if (id > last->header().id || piece->body()->rung() == kWholeStream) break;
      if (piece->header().keyframe && piece->born() > oldest) first = piece->body()->index().first;
    }
    return first;
  }

  // With a part of the viewer's own.
  [[nodiscard]] bool line_is_full() const { return viewer_.neighbors().full() && !viewer_.lean(); }

  // Whether a lower rung is about to relieve a full downlink. A stream would only delay that.
  [[nodiscard]] bool steps_down(Instant now) const {
    const Rung rung = viewer_.channel().rung;
    return line_is_full() && rung != kWholeStream && now - viewer_.playback().played_at() < kLongestHole &&
           (viewer_.trackers().level().below(rung) || &viewer_.playback().store() != &viewer_.store());
  }

  // Whether the neighbors get video that the mesh may not bring this viewer in time.
  [[nodiscard]] bool is_stuck(Instant now) const {
    if (viewer_.swarm().waits() || viewer_.lean()) return true;
    const Playback& playback = viewer_.playback();
    if (!playback.playing() || steps_down(now)) return false;
    const Instant hole = held_until();
    if (!line_is_full()) {
      // Until the longest, a pause of the encoder looks like a stream that moves. It must not send all to the
      // edge.
      const bool is_switching = viewer_.held_across_switch().has_value();
      const Duration patience = is_switching || is_left_behind()
                                    ? std::clamp(playback.delay() - kOpening, kYoungestHole, kLongestHole)
                                    : kLongestHole;
      return now - hole > patience && (is_switching || viewer_.exchange().stream_moves(now));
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
  static constexpr Duration kYoungestHole =
      tuning::kLiveAge + tuning::kTwoTries;  // However short the delay is.
  static constexpr Duration kLongestHole = 2200ms;
  static constexpr Duration kOpening = delivery::kOpening;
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

  // The birth of the last piece that it can play.
  [[nodiscard]] Instant held_until() const {
    const Playback& playback = viewer_.playback();
    const HeldSegment* last = last_in_row();
    return viewer_.held_across_switch().value_or(last != nullptr ? last->born()
                                                                 : playback.played_at() - playback.delay());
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
