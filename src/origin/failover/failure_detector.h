#pragma once

#include "origin/failover/fitness.h"

namespace mixcast::standby {

// An encoder is lost to one member if the other has had input for this long, and it has had none.
inline constexpr Duration kEncoderSilence = 600ms;
inline constexpr Duration kNoViewer = 1min;  // The longest silence that a heartbeat tells.

// Tells a standby when to stand for election: because the holder of the highest term has gone, or has lost
// its encoder, its disk or its viewers. A wrong guess costs a takeover, and never makes two winners.
class FailureDetector {
 public:
  FailureDetector(Instant now, MemberId self) : self_(self), watching_since_(now) {}

  // On each turn, in every role.
  void observe(const View& view);
  // On each turn of a standby. `holder` is null if it does not answer.
  void watch(const View& view, const Partner* holder);
  void enter_term(Instant now, bool knows_holder);
  // This process has been frozen, so the silence so far says nothing.
  void thaw(Instant now) { watching_since_ = now; }

  // `flaw` and `is_fit` are this member's own.
  [[nodiscard]] bool should_replace(const View& view, const Partner& holder, Flaw flaw) const;
  [[nodiscard]] bool should_fill_vacancy(const View& view, bool is_fit) const;
  // Whether a partner with more input is still copying the recording.
  [[nodiscard]] bool awaits_catch_up(const View& view) const;
  // Whether the holder has gone quiet.
  [[nodiscard]] bool misses_holder() const { return misses_holder_; }
  [[nodiscard]] Instant holder_heard() const { return holder_heard_; }
  // kNever while this member has none.
  [[nodiscard]] Instant input_since() const { return input_since_; }
  [[nodiscard]] bool reaches_audience() const { return audience_since_ != kNever; }

 private:
  [[nodiscard]] bool has_its_viewers(const View& view, const State& holder) const;
  [[nodiscard]] Duration head_start_of_others(const View& view, bool is_fit) const;
  [[nodiscard]] bool holder_is_gone(const View& view, bool is_fit) const;
  [[nodiscard]] bool has_audience(Instant now) const;

  MemberId self_;
  Progress stored_;
  Instant input_since_ = kNever;
  Instant audience_since_ = kNever;
  Instant partner_behind_ = kLongAgo;  // When one was last seen catching up.
  Instant stored_at_ = kLongAgo;       // When our disk last got a newer segment.
  Instant viewers_since_ = kNever;
  Instant wanted_since_ = kNever;
  Instant missed_viewers_ = kLongAgo;  // When we last acted for an audience of which none reached us.

  // Of the holder of the highest term.
  Instant watching_since_;  // Silence before this says nothing of it.
  Instant holder_heard_ = kLongAgo;
  bool knows_holder_ = false;     // It has answered us in that term, so its silence means something.
  Instant witnessed_ = kLongAgo;  // When we first reached the audience during that silence.
  bool misses_holder_ = false;
  bool line_is_lossy_ = false;  // Up to its last answer.
};

}  // namespace mixcast::standby
