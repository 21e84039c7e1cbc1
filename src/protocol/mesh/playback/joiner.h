#pragma once

#include "protocol/mesh/neighbors/neighbor.h"
#include "protocol/mesh/playback/playback.h"

namespace mixcast {

// Decides where playback begins, and where it goes on after a fault of our own.
//
//   finding --a keyframe is known--> fetching --a cushion is held--> playing
//      ^                                |
//      +-------it has grown too old-----+
//
// It owns two numbers. The *target* is the keyframe to play first. The *live edge* is where the lanes begin:
// the first segment that no neighbor had when we came. Lanes bring all from the edge on, and Fetcher orders
// what lies between the two, as in RFC 6285's rapid acquisition.
//
// Once it plays, a gap in the stream is a hole like any other. Only if the gap was our own fault, and the
// next segment is long overdue, does it move the edge and playback to the first that was born since.
class Joiner {
 public:
  enum class State { kFinding, kFetching, kPlaying, kSuspended };

  Joiner(Instant now, const Store& store, const std::vector<const Neighbor*>& neighbors, Playback& playback,
         const Transport& transport = kUdp);

  // `round_trip`: of the request that it last answered. `unanswered`: when the last one left that was lost.
  void note_tracker(Instant now, Duration round_trip = {}, Instant unanswered = kNever);
  // `queued`: how much longer it took than the fastest on its path.
  void note_datagram(Instant arrived, Duration queued);
  void note_holdings(Instant now, const Neighbor& from);
  void note_verified(Instant now, const HeldSegment& segment);
  // Starts playback, or moves it on after a fault. Call it before Playback::advance().
  void advance(Instant now);
  // While upload is short, a viewer may have to wait its turn. Afterwards it starts like a joiner.
  void suspend(bool suspended);
  // The viewer watches another rung.
  void set_neighbors(const Neighbors& neighbors) { neighbors_ = &neighbors; }
  // Playback has gone over to the store of another rung, whose lanes begin at `edge`.
  void follow_playback(SegmentId edge);
  // The stream comes, though not yet in the rung that plays.
  void note_other_rung(Instant now) { note_contact(now, now); }
  // Call it once a tick. `supplied`: every lane has a supplier.
  void note_supply(bool in_reach, bool supplied);

  [[nodiscard]] State state() const { return state_; }
  // The first segment that is of use. wire::kNoEnd: none is, before the next keyframe.
  [[nodiscard]] SegmentId first_wanted() const;
  // Until it has a target, it repairs what the lanes bring too, since the next keyframe may be among that.
  [[nodiscard]] SegmentId first_repaired() const;
  [[nodiscard]] SegmentId live_edge() const { return edge_; }
  // For how long a lack of upload has kept a joiner from playing. Waiting for a keyframe does not count.
  [[nodiscard]] Duration waited() const { return playback_.playing() ? 0ms : waited_; }

 private:
  void note_contact(Instant now, Instant at);
  void begin(Instant now);
  void start_over(State state);
  [[nodiscard]] Duration patience() const;
  [[nodiscard]] Duration slow_return() const;
  [[nodiscard]] bool away(Instant now) const;
  void aim(Instant now, SegmentId target);
  void aim_at_keyframe(Instant now, const Neighbor& from);
  void choose_keyframe(Instant now);
  void pass_fault(Instant now);
  void survey_neighbors(Instant now);
  [[nodiscard]] bool ready(Instant now) const;

  const Store* store_;
  const Neighbors* neighbors_;
  Playback& playback_;
  const Transport& transport_;
  State state_ = State::kFinding;
  std::optional<SegmentId> target_;
  Instant aimed_;  // When the target was chosen.
  SegmentId edge_ = 0;
  bool has_edge_ = false;
  bool supplied_ = true;
  Instant contact_;             // The last sign of a world that has the stream.
  Instant company_ = kLongAgo;  // When a neighbor was first heard, long after that.
  Instant left_ = kLongAgo;     // When the last fault began.
  Instant back_ = kLongAgo;     // The earliest that the last fault can have ended.
  Instant advanced_;
  Instant next_survey_ = kLongAgo;
  // The last time through which buffers held our datagrams back.
  Instant held_from_ = kLongAgo;
  Instant held_until_ = kLongAgo;
  Duration waited_{};
};

}  // namespace mixcast
