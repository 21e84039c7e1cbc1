#pragma once

#include <deque>

#include "protocol/mesh/playback/jitter_buffer.h"
#include "protocol/mesh/playback/repeat_filter.h"
#include "protocol/mesh/playback/unpacker.h"
#include "protocol/mesh/segments/store.h"
#include "protocol/mesh/viewer_types.h"

namespace mixcast {

// The playout clock. It plays verified segments in order, each at its birth plus the playout delay, and
// accounts for all the others.
//
// The delay moves toward a target: the event's, if it plays in step, or else the jitter buffer's. It does so
// by playing a little slower or faster, which nobody notices. Only two things make it jump:
// - A segment is late. The picture stands still until it comes, and the delay has grown by as much. At the
//   deadline, which is the event's delay or else kLongestWait, the segment is skipped.
// - Playback has just begun or resumed, or the origin's restart has left it far behind. Then it hurries
//   through all that it holds, but for a cushion.
class Playback {
 public:
  // What is kept in hand while starting: time to order a lost packet again from another neighbor.
  static constexpr Duration kCushion = 200ms;
  // Nobody minds a picture that hurries for 2 s after it has appeared.
  static constexpr Duration kHurry = 1800ms;
  // After a fault, promise 3 allows an age of 2 s and the loss of 3 s more.
  static constexpr Duration kLongestWait = 4800ms;
  // In step, a joiner begins at most this far ahead of the others. A short delay then costs it no wait.
  static constexpr Duration kLongestLead = 1500ms;
  // By so much the births of one switch point's pieces may differ between rungs.
  static constexpr Duration kSameBirth = 100ms;

  Playback(Instant silent_since, const Store& store, std::deque<ViewerEvent>& events);

  void set_beacon(Instant now, const Beacon& beacon);
  // Trades delay for fewer glitches. An event that plays in step overrides it.
  void set_most_delay(Duration most) { most_delay_ = longest_ = most; }
  void set_least_delay(Duration least) { least_delay_ = std::min(least, kMaxDelay); }
  // The event clock may be so much further on than advance() is told, and every age so much greater.
  void set_clock_doubt(Duration doubt);
  // Bounds what the jitter buffer may ask for.
  void set_range(DelayRange range) { range_ = range; }
  // Whether a page stands behind it, which can open an edge's stream.
  [[nodiscard]] bool has_page() const { return range_.is_hidden; }
  [[nodiscard]] JitterBuffer& jitter_buffer() { return jitter_buffer_; }
  [[nodiscard]] const JitterBuffer& jitter_buffer() const { return jitter_buffer_; }

  // Goes on with this segment, which must be held.
  void play_from(Instant now, SegmentId id, bool hurry);
  // A fault of our own may have lasted until then. What was born before is not owed, and is not played late.
  void forgive_before(Instant born) { forgiven_ = born; }
  // Whether that is so of the next segment, and it is too late. Then only resume_at() moves playback on.
  [[nodiscard]] bool lapsed(Instant now) const;
  // Hurries for a moment, as if it had just begun.
  void catch_up(Instant now) { began_ = now; }
  // Goes on with this segment, when it comes. Before its first picture it stops instead: that must be a
  // keyframe.
  void resume_at(Instant now, SegmentId id);
  // Until the next play_from(), nothing is played at all.
  void stop() { playing_ = false; }
  void advance(Instant now, EventTime clock);
  // Goes over to another rung's store at the first switch point that it holds. Null: stays.
  // `patience`: how much later than that is due it may still wait for the old rung's last segments.
  void aim_at(const Store* store, SwitchReason reason = {}, Duration patience = {});
  // The birth of the last switch point that it has yet to play, and holds all segments before. Or kNever.
  [[nodiscard]] Instant last_switch_point_in_reach() const;
  // At the switch point that was born then, the picture waits a while for the store that it aims at.
  void wait_at(Instant switch_point) { waits_at_ = switch_point; }
  // A delay that it moves up to for the time being, however well the segments come.
  void set_reserve(Duration reserve) { reserve_ = reserve; }
  [[nodiscard]] bool has_reserve() const { return delay_ >= std::min(reserve_, target()) * 7 / 8; }
  // Goes over at once. Only while nothing plays.
  void move_to(const Store& store, SwitchReason reason);
  [[nodiscard]] const Store& store() const { return *store_; }

  // Says something if nothing has been said for too long.
  void break_silence(Instant now, std::string_view reason);
  void announce_retry(Instant now, const RetryLater& retry);

  // Whether it has begun, and not been stopped since.
  [[nodiscard]] bool playing() const { return playing_; }
  [[nodiscard]] bool in_step() const { return event_delay_.has_value(); }
  [[nodiscard]] bool ended() const { return ended_; }
  // Nothing before this is wanted any more.
  [[nodiscard]] SegmentId cursor() const { return cursor_; }
  // The age at which a segment must be here, or the picture stands still. Before it plays: the deadline.
  [[nodiscard]] Duration delay() const { return playing_ ? delay_ : deadline(); }
  // The age at which a segment is given up.
  [[nodiscard]] Duration deadline() const {
    return std::min(event_delay_.value_or(std::max(kLongestWait, least_delay_)), longest_);
  }
  // When it last began, or came over a gap.
  [[nodiscard]] Instant began() const { return began_; }
  // What was born before is late for a passing reason.
  [[nodiscard]] Instant calm_since() const { return std::max(began_, settled_); }
  [[nodiscard]] Duration least_delay() const {
    return std::min(event_delay_.value_or(least_delay_), longest_);
  }
  // So much of its delay it keeps however well the segments come.
  [[nodiscard]] Duration kept_delay() const {
    return playing_ ? std::min(delay_, std::max(range_.least, least_delay())) : 0ms;
  }
  // Whether the time that promise 3 allows until the first picture is running out.
  [[nodiscard]] bool starts_late(Instant now) const { return played_ == 0 && now >= late_start_; }
  [[nodiscard]] Instant played_at() const { return played_at_; }
  [[nodiscard]] Instant next_due() const { return std::min(next_due_, unpacker_.next_due()); }
  [[nodiscard]] std::uint64_t played() const { return played_; }
  // In a ladder, played() counts pieces.
  [[nodiscard]] std::uint64_t segments_played() const { return unpacker_.played(); }
  [[nodiscard]] std::uint64_t skipped() const { return skipped_; }
  [[nodiscard]] double on_time_share() const { return on_time_share_; }

 private:
  [[nodiscard]] const HeldSegment* next_verified() const;
  [[nodiscard]] Duration target(Duration overdue = {}) const;
  [[nodiscard]] bool numbers_jump(const HeldSegment& next) const;
  void follow_clock(Instant now, EventTime clock);
  [[nodiscard]] Instant last_born() const { return Instant{last_born_.time_since_epoch() - clock_offset_}; }
  [[nodiscard]] bool hurries(Instant now) const;
  void hurry(Instant now);
  void try_to_switch(Instant now, EventTime clock);
  [[nodiscard]] Duration due_age(const HeldSegment& next) const;
  bool step(Instant now, EventTime clock);
  void play(Instant now, const HeldSegment& segment, Duration age, Instant latest);
  void skip_to(Instant now, SegmentId next);
  void end(Instant now);

  const Store* store_;
  const Store* next_store_ = nullptr;
  SwitchReason switch_reason_{};
  Duration switch_patience_{};
  Instant waits_at_ = kNever;
  Duration reserve_{};
  std::deque<ViewerEvent>& events_;
  Unpacker unpacker_{events_};
  JitterBuffer jitter_buffer_;
  RepeatFilter shown_;
  std::optional<Duration> event_delay_;
  Duration least_delay_{};
  Duration most_delay_ = kMaxDelay;
  Duration longest_ = kMaxDelay;  // The delay that is under 6 s however slow the clock is.
  DelayRange range_;
  SegmentId run_ = 0;        // Where the origin's present run begins.
  SegmentId first_run_ = 0;  // The same, of the first run that we heard of.
  SegmentId first_played_ = 0;
  std::optional<std::pair<SegmentId, Instant>> end_;

  Duration delay_{};
  Duration lost_{};  // For which the picture has stood still, less the hundredth that promise 3 forgives.
  Duration clock_offset_{};
  SegmentId cursor_ = 0;
  EventTime last_born_;
  Instant moved_;  // When the cursor last did.
  Instant played_at_;
  Instant next_due_ = kNever;
  Instant began_ = kLongAgo;
  Instant settled_ = kLongAgo;  // When the mesh should be, after the origin's last restart.
  Instant forgiven_ = kLongAgo;
  Instant late_start_;
  Instant speak_by_;
  bool playing_ = false;
  bool ended_ = false;

  std::uint64_t played_ = 0;
  std::uint64_t skipped_ = 0;
  double on_time_share_ = 1;
};

}  // namespace mixcast
