#pragma once

#include <deque>
#include <map>

#include "protocol/mesh/viewer_types.h"

namespace mixcast::lab::web {

// web/stream/splicer.js, rule for rule: one paced stream of an edge's segments and the mesh's.
class Splicer {
 public:
  explicit Splicer(std::deque<ViewerEvent>& events) : events_(events) {}

  void set_fixed_delay(Duration delay) { fixed_delay_ = delay; }
  void set_least_delay(Duration delay) { least_delay_ = delay; }
  // Its age is by the edge's clock, and may be up to `doubt` more.
  void from_edge(Instant now, Played played, Duration doubt);
  // `follows` is the number before it, unless the viewer had a break.
  void from_mesh(Instant now, Played played, std::optional<SegmentId> follows);
  void note_mesh_break() { mesh_came_ = kLongAgo; }
  // Also once a tick.
  void advance(Instant now);
  // Forgets what an edge has brought from its newest unplayed keyframe on, and tells that one's number.
  std::optional<SegmentId> cut();
  // Forgets what an edge has brought from the first keyframe on that the mesh has yet to bring.
  void leave_to_mesh();
  // How long it is until that keyframe is played.
  [[nodiscard]] Duration until_cut(Instant now) const;

  [[nodiscard]] Instant next_due() const { return next_due_; }
  // For how long it can play on.
  [[nodiscard]] Duration in_hand(Instant now) const {
    return last_ ? last_in_row().born + delay_ - now : 0ms;
  }
  // Whether the page has been frozen, and has played nothing since.
  [[nodiscard]] bool was_frozen() const { return last_ && last_->born < oldest_; }
  [[nodiscard]] bool playing(Instant now) const;
  // Whether so much doubt of an edge's clock leaves no room for the delay that it aims at.
  [[nodiscard]] bool is_cramped_by(Instant now, Duration doubt) const;
  [[nodiscard]] bool mesh_suffices(Instant now) const;
  // The first segment that is missing, if it could still be played, and the rung of the one before it.
  [[nodiscard]] std::optional<std::pair<SegmentId, Rung>> wanted(Instant now) const;
  [[nodiscard]] Rung rung() const { return last_ ? last_->played.rung : kWholeStream; }

 private:
  struct Queued {
    Played played;
    Instant born;
    Instant came;
    Duration excess_doubt{};
    bool from_mesh = false;
    std::optional<SegmentId> follows;

    [[nodiscard]] SegmentId id() const { return played.segment.id; }
  };

  void add(Instant now, Queued segment);
  [[nodiscard]] const Queued* cut_point() const;
  // Only if something has been played, or is queued.
  [[nodiscard]] const Queued& last_in_row() const;
  void hurry(Instant now);
  [[nodiscard]] Duration least() const { return fixed_delay_ > 0ms ? 0ms : least_delay_; }
  [[nodiscard]] bool mesh_flows(Instant now) const;
  [[nodiscard]] Duration target(Instant now) const;
  [[nodiscard]] bool goes_on(const Queued& next) const;
  [[nodiscard]] bool is_playable(Instant now, const Queued& next) const;
  [[nodiscard]] Instant due_at(Instant now, const Queued& next);
  void play(Instant now, Queued segment);

  std::deque<ViewerEvent>& events_;
  std::map<std::pair<SegmentId, bool>, Queued> queue_;  // By number, and whether it is an edge's.
  std::optional<Queued> last_;
  Duration delay_{};
  Duration fixed_delay_{};
  Duration least_delay_{};
  bool following_ = true;
  bool has_picture_ = false;  // After a break, feed.js gives the player nothing before a keyframe.
  Instant next_due_ = kNever;
  Instant played_at_ = kLongAgo;
  Instant advanced_ = kLongAgo;
  Instant oldest_ = kLongAgo;
  Instant began_ = kLongAgo;
  std::optional<Duration> edge_clock_;  // From our clock to the event's.
  SegmentId edge_id_ = -1;
  Instant edge_came_ = kLongAgo;
  SegmentId mesh_id_ = -1;
  Rung mesh_rung_ = kWholeStream;
  Duration mesh_delay_{};
  Instant mesh_came_ = kLongAgo;
  Instant mesh_began_ = kLongAgo;
};

}  // namespace mixcast::lab::web
