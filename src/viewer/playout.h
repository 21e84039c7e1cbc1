#pragma once

#include <deque>
#include <optional>
#include <variant>

#include "host/event_log.h"
#include "media/skip_finder.h"
#include "platform/os/outlet.h"
#include "platform/os/system.h"

namespace mixcast {

// Hands segments to the player without ever waiting for it, and reports what became of each.
//
// Bytes cannot be taken back, so a segment is begun only when the pipe has room for all of it. One that finds
// no room in time is reported as skipped. A player that comes back finds what the pipe held, then live video.
class Playout {
 public:
  // Without an outlet, segments are only reported.
  Playout(std::optional<Outlet> outlet, EventLog& events, Instant silent_since = host_now());

  void add(Instant now, Played played);
  void add(const Skipped& skipped);
  void add(Instant now, const RetryLater& retry);
  // Promise 4 is about what is reported, and only here is that known. So whatever keeps the viewer's own
  // words from coming, or from counting, this speaks before 4 s are over.
  void break_silence(Instant now);
  // Writes or skips what it can. It fails once the player has gone.
  Result<> advance();
  // Before exit: completes the segment that it began, if the player will have it.
  void drain();

  [[nodiscard]] bool idle() const { return queue_.empty(); }
  // How many of the segments that it was given to play it has skipped.
  [[nodiscard]] std::uint64_t dropped() const { return dropped_; }
  // How many it has neither played nor skipped yet.
  [[nodiscard]] std::uint64_t waiting() const;
  [[nodiscard]] Instant next_wakeup(Instant now) const;
  [[nodiscard]] pollfd interest() const { return outlet_ ? outlet_->interest() : pollfd{-1}; }

 private:
  [[nodiscard]] bool has_room(std::size_t size) const;
  [[nodiscard]] bool awaits_keyframe(const Segment& segment);
  Result<> play(const Played& played);
  void skip(const Skipped& skipped);
  Result<> flush();

  std::optional<Outlet> outlet_;
  EventLog& events_;
  std::size_t pipe_bytes_ = 0;  // Zero if it is not a pipe.
  std::deque<std::variant<Played, Skipped>> queue_;
  std::uint64_t dropped_ = 0;
  bool started_ = false;
  std::optional<Switched>
      switched_;  // A switch that has yet to be played. If its keyframe is dropped, the next one takes it.
  SkipFinder skips_;
  bool is_broken_ = false;  // Pictures are missing since the last keyframe.
  std::optional<Witness> last_;
  EventTime failover_ends_;
  Instant retry_at_ = kNever;
  Instant spoke_;
};

}  // namespace mixcast
