#pragma once

#include "edge/http/stream_window.h"

namespace mixcast::stream {

using Windows = std::array<Window, kMaxRungs + 1>;  // By rung.

// How far one HTTP stream has come. It changes rung only at a switch point, so that the client gets each
// segment once.
class Cursor {
 public:
  // It begins with the first keyframe from that segment on.
  explicit Cursor(SegmentId next = 0) : next_(next) {}
  // For a joiner at that time. It passes over keyframes that were too old then, however late they come.
  [[nodiscard]] static Cursor joining(const Window& window, EventTime time, Duration most_age);
  // For a client that has what came before in that rung.
  Cursor(SegmentId next, Rung rung) : next_(next), rung_(rung) {}
  // The same if that very segment comes. If a later one does, it begins with a keyframe.
  [[nodiscard]] static Cursor awaiting(SegmentId next, Rung rung);

  // A joiner that has had to wait begins as if it came now, or it would play so much later.
  void begin_at(const Window& window, EventTime time);
  // What to send next, on the way to the `wanted` rung. Null if nothing is due.
  [[nodiscard]] const Window::Entry* take(Instant now, const Windows& windows, Rung wanted);
  // The bytes of all that is due.
  [[nodiscard]] std::int64_t backlog(Instant now, const Windows& windows, Rung wanted) const;

 private:
  [[nodiscard]] const Window::Entry* peek(Instant now, const Windows& windows, Rung wanted) const;

  SegmentId next_;
  std::optional<Rung> rung_;
  EventTime earliest_ = EventTime::min();  // For its first keyframe.
  std::optional<Duration> most_age_;       // A joiner's.
  bool awaits_ = false;
};

}  // namespace mixcast::stream
