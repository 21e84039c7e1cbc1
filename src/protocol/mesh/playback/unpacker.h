#pragma once

#include <deque>
#include "protocol/mesh/segments/store.h"
#include "protocol/mesh/viewer_types.h"

namespace mixcast {

// Turns the pieces that Playback plays back into segments, each at its own time. It keeps the account in
// segment numbers, which all rungs share, while Playback counts in the serials of one rung.
class Unpacker {
 public:
  explicit Unpacker(std::deque<ViewerEvent>& events) : events_(events) {}

  // Numbers only rise, and the rung changes only at a switch point.
  [[nodiscard]] bool accepts(const Body& piece) const;
  // `reason` counts if the piece is of another rung than the last.
  void play(Instant now, const Body& piece, Duration age, Instant latest, SwitchReason reason);
  // Playback has given up the pieces before this serial.
  void skip_to(const Store& store, SegmentId serial);
  // Hands out the segments that are due.
  void release(Instant now);
  // Hands out all.
  void flush(Instant now);

  // The first number that is neither played nor skipped.
  [[nodiscard]] SegmentId next() const { return next_; }
  [[nodiscard]] std::uint64_t played() const { return played_; }
  [[nodiscard]] Instant next_due() const { return waiting_.empty() ? kNever : waiting_.front().first; }

 private:
  void skip_numbers(SegmentId until);
  void hand_out(Instant now);

  std::deque<ViewerEvent>& events_;
  std::deque<std::pair<Instant, Played>> waiting_;
  std::optional<Rung> rung_;  // Of the last piece.
  SegmentId next_ = 0;
  std::uint64_t played_ = 0;
};

}  // namespace mixcast
