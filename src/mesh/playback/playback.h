#pragma once

#include <deque>

#include "mesh/segments/store.h"
#include "mesh/tuning.h"
#include "mesh/viewer_types.h"

namespace mixcast {

// Plays verified segments in order, each at its birth plus the event's delay, and accounts for all the
// others. It never waits for the network: a segment that is not there in time is skipped.
class Playback {
 public:
  Playback(Instant now, const Store& store, std::deque<ViewerEvent>& events);

  void advance(Instant now, EventTime clock, Duration delay);
  void set_wary(bool wary) { wary_ = wary; }
  // Where the origin's present run begins. The numbers just before it may never have been segments.
  void set_run(SegmentId first) { run_ = first; }
  // Says something if nothing has been said for too long.
  void break_silence(Instant now, std::string_view reason);
  void announce_retry(Instant now, const RetryLater& retry);
  // The trackers say that the event ends before this segment, in case the mesh's own marker never comes.
  void expect_end(SegmentId end, Instant by);

  // Time in which nobody in reach has the stream is no sign that upload is short. Only a second of it counts.
  void excuse_wait(Instant now) {
    started_ = std::max(started_, std::min(started_ + tuning::kTick, now - 1s));
  }
  // Nor is a fault of its own. What only looked like one must not cost the whole wait, so some still counts.
  void excuse_fault(Instant now) {
    started_ = std::max(started_, now - tuning::kLongWait);
    interrupted_ = true;
  }

  // For the first picture.
  [[nodiscard]] Duration waited(Instant now) const { return playing_ ? 0ms : now - started_; }
  [[nodiscard]] bool playing() const { return playing_; }
  [[nodiscard]] bool ended() const { return ended_; }
  // Nothing before this is wanted any more.
  [[nodiscard]] SegmentId cursor() const { return cursor_; }
  [[nodiscard]] std::uint64_t played() const { return played_; }
  [[nodiscard]] std::uint64_t skipped() const { return skipped_; }
  [[nodiscard]] double on_time_share() const { return on_time_share_; }

 private:
  [[nodiscard]] const HeldSegment* next_verified() const;
  [[nodiscard]] bool can_start_with(Instant now, const HeldSegment& segment, Duration delay) const;
  bool step(Instant now, EventTime clock, Duration delay);
  void play(Instant now, const HeldSegment& segment, Instant latest);
  void skip_to(Instant now, SegmentId next);
  void end();

  const Store& store_;
  std::deque<ViewerEvent>& events_;
  Instant started_;
  Instant speak_by_;
  bool playing_ = false;
  bool interrupted_ = false;
  bool wary_ = false;
  bool ended_ = false;
  SegmentId cursor_ = 0;
  SegmentId run_ = 0;
  Instant moved_;  // When the cursor last did.
  std::optional<std::pair<SegmentId, Instant>> end_;
  std::uint64_t played_ = 0;
  std::uint64_t skipped_ = 0;
  double on_time_share_ = 1;
};

}  // namespace mixcast
