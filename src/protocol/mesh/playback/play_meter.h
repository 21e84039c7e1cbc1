#pragma once

#include "protocol/mesh/viewer_types.h"
#include "protocol/tracking/experience.h"

namespace mixcast {

// Tells the time with a picture from the time without, for a viewer that cannot see the screen.
//
// The picture stalls when a segment comes late, and from a skip until the next keyframe.
class PlayMeter {
 public:
  explicit PlayMeter(Instant clicked) : clicked_(clicked) {}

  void note(Instant now, const ViewerEvent& event);

  // From the click to the first picture.
  [[nodiscard]] std::optional<Duration> start() const { return start_; }
  [[nodiscard]] bool has_picture(Instant now) const { return start_ && !is_stalled(now); }
  // Of the last picture.
  [[nodiscard]] Duration delay() const { return delay_; }
  [[nodiscard]] Rung rung() const { return rung_; }
  // `received` has the bytes by source.
  [[nodiscard]] Viewing viewing(Instant now, const ViewerStats& received) const;

 private:
  // A segment holds at most 1 s.
  static constexpr Duration kLongestSilence = 1100ms;
  // A player's own buffer hides this much.
  static constexpr Duration kUnseen = 250ms;

  [[nodiscard]] bool is_stalled(Instant now) const { return broken_ || now - shown_ > kLongestSilence; }

  Instant clicked_;
  std::optional<Duration> start_;
  Instant shown_ = kLongAgo;
  EventTime shown_born_;
  bool broken_ = false;
  Duration delay_{};
  Rung rung_ = kWholeStream;
  Viewing viewing_;
  std::int64_t played_bytes_ = 0;
};

}  // namespace mixcast
