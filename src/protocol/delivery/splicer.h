#pragma once

#include "protocol/delivery/continuity.h"
#include "protocol/delivery/driver.h"
#include "protocol/delivery/pace_clock.h"

namespace mixcast::delivery {

// Makes one paced stream of an edge's segments and the mesh's, by their numbers, so that the player never
// learns of a change between them (journal/first-picture.md).
//
// An edge's segments come as soon as they exist, and wait here until they are delay() old. The mesh's come
// when its viewer plays them, at a delay of its own. So delay() glides to that one. Once they have met, it
// only *follows*: it passes each of the viewer's segments on at once, and all decisions about delay and skips
// are the viewer's again. In an event with edges it never follows, and keeps a buffer of its own, so that an
// edge can fill a gap (journal/page-buffer.md).
//
// In a ladder the two may bring different rungs. Both wait here, and the rung changes only at a keyframe.
class Splicer {
 public:
  // A segment's number, and the rung of the one before it.
  struct Place {
    SegmentId id = 0;
    Rung rung = kWholeStream;
  };

  explicit Splicer(Driver& driver) : driver_(driver) {}

  // The event's, or 0.
  void set_fixed_delay(Duration delay) { fixed_delay_ = delay; }
  // 0 in an event without edges.
  void set_least_delay(Duration delay) { least_delay_ = delay; }
  // Otherwise the mesh's rung is taken only where it reaches as far as an edge's. Before tick().
  void set_mesh_is_sound(bool is_sound) { mesh_is_sound_ = is_sound; }
  void from_edge(Instant now, Clip clip, EventTime born);
  // `follows` is the number before it, unless the viewer had a break.
  void from_mesh(Instant now, Clip clip, std::optional<SegmentId> follows);
  // The signed end goes by its birth, since in a ladder its number is no segment's.
  void note_end(Instant born) { end_ = born; }
  // An edge has been asked for what is wanted(), so it is awaited like one that flows.
  void note_request(Instant now) { edge_.came = now; }
  void note_mesh_break() { mesh_.came = kLongAgo; }
  // Our clock has jumped ahead.
  void note_leap(Duration by) { leapt_ += by; }
  // Ten times a second.
  void tick(Instant now);
  // At next_due().
  void advance(Instant now);
  // Makes room for another rung: forgets what an edge has brought from its newest unplayed keyframe on.
  // Returns that one's number.
  std::optional<SegmentId> cut();
  // The mesh may go on in another rung than a keyframe that the stream leaves behind. So this forgets the
  // first that the mesh has yet to bring, and all after it. So it does where the mesh has its own,
  // since a later stream goes on from the viewer's rung.
  void leave_to_mesh() {
    reel_.cut_at_keyframe_after(mesh_.id);
    reel_.cut_at_fork();
  }

  [[nodiscard]] Instant next_due() const { return next_due_; }
  [[nodiscard]] Duration delay() const { return delay_; }
  // At which the viewer plays.
  [[nodiscard]] Duration mesh_age() const { return mesh_.age; }
  [[nodiscard]] Duration fixed_delay() const { return fixed_delay_; }
  [[nodiscard]] Rung rung() const { return last_ ? last_->rung : kWholeStream; }
  [[nodiscard]] bool playing(Instant now) const { return !ended_ && now - played_ < kLongestSilence; }
  [[nodiscard]] bool following() const { return following_; }
  [[nodiscard]] bool ended() const { return ended_; }
  [[nodiscard]] bool holds_more() const { return !reel_.empty(); }
  // Whether the page has been frozen, and has played nothing since.
  [[nodiscard]] bool was_frozen() const { return last_ && last_->born < oldest_; }
  // Whether the mesh's segments come in time to be played.
  [[nodiscard]] bool mesh_suffices(Instant now) const;
  // The first segment that is missing, if it could still be played.
  [[nodiscard]] std::optional<Place> wanted(Instant now) const;
  // The same, if the viewer holds all up to `mesh_needs` and is yet to play it.
  [[nodiscard]] std::optional<Place> needed(Instant now, SegmentId mesh_needs) const;
  // Whether an edge has brought that segment, but in a rung that cannot follow.
  [[nodiscard]] bool has_other_rung_at(Place place) const {
    return reel_.edge_has_other_rung(place.id, place.rung);
  }
  // For how long it can play on.
  [[nodiscard]] Duration buffer(Instant now) const;
  // How long it is until the keyframe that cut() would return is played.
  [[nodiscard]] Duration until_cut(Instant now) const;
  // Whether so much doubt of an edge's clock leaves no room for the delay that it aims at.
  [[nodiscard]] bool is_cramped_by(Instant now, Duration doubt) const;

 private:
  // Of the last segment that each source has brought.
  struct Source {
    SegmentId id = -1;
    Rung rung = kWholeStream;
    Duration age{};
    Instant came = kLongAgo;
  };

  void add(Instant now, Queued segment);
  void hurry(Instant now);
  void play(Instant now, Queued segment);
  [[nodiscard]] Instant due_at(Instant now, const Queued& next);
  [[nodiscard]] Instant due_after_gap(Instant now, const Queued& next) const;
  [[nodiscard]] Instant due_as_first(Instant now, const Queued& next) const;
  [[nodiscard]] bool goes_on(const Queued& next) const;
  [[nodiscard]] bool is_playable(Instant now, const Queued& next) const;
  [[nodiscard]] Duration target(Instant now) const;
  [[nodiscard]] bool keeps_buffer() const { return fixed_delay_ == 0ms && least_delay_ > 0ms; }
  [[nodiscard]] bool mesh_flows(Instant now) const { return now - mesh_.came < kLongestSilence; }
  [[nodiscard]] const Queued* last_in_row() const { return reel_.last_in_row(last_ ? &*last_ : nullptr); }

  Driver& driver_;
  Reel reel_;
  PaceClock clock_;
  Continuity continuity_;
  std::optional<Queued> last_;
  Source edge_;
  Source mesh_;
  Duration delay_{};
  Duration fixed_delay_{};
  Duration least_delay_{};
  Duration leapt_{};  // Since it last played.
  Instant next_due_ = kNever;
  Instant played_ = kLongAgo;
  Instant began_ = kLongAgo;
  Instant mesh_began_ = kLongAgo;
  Instant advanced_ = kLongAgo;
  Instant oldest_ = kLongAgo;  // Of the births that it may play.
  Instant end_ = kNever;
  bool mesh_is_sound_ = true;
  bool following_ = true;
  bool ended_ = false;
};

}  // namespace mixcast::delivery
