#pragma once

#include "mesh/segments/held_segment.h"

namespace mixcast {

// Keeps a moment from playing twice. An origin that has been replaced may go on for a while, so its successor
// can begin with frames that we have already shown.
//
// Births cannot tell that alone: they say when each origin read a frame, and a standby's input may be late.
// The encoder's timestamps (DTS) are the same on both. Only where the encoders differ do births decide.
class RepeatFilter {
 public:
  void note_played(const HeldSegment& segment);
  [[nodiscard]] bool repeats(const HeldSegment& segment) const;

 private:
  // Of the last that was played.
  std::optional<SegmentId> id_;
  EventTime born_;
  std::optional<std::int64_t> dts_;
};

}  // namespace mixcast
