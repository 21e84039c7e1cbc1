#pragma once

#include <deque>
#include <set>

#include "origin/archive/archive_reader.h"

namespace mixcast {

// Joins AAC sound where a recording goes from one server's version to another's (a *seam*), and the pictures
// go on without a break. Two muxers need not be equally far with the sound there (media/aac_packets.h).
//
// Frames are left out only if they come right after the seam, repeat the last 1.5 s or less with the same
// bytes for the same time, and the sound then goes on from where it was. In doubt, all stay. Only a PES
// packet that loses some is written anew, so one muxer's stream passes as it is.
class Seams {
 public:
  // It gets each clip a few hundred clips later. `two_muxers` as in the EditList.
  Seams(SegmentVisitor visit, bool two_muxers) : visit_(std::move(visit)), two_muxers_(two_muxers) {}

  // Both fail only if `visit` does.
  Result<> add(Segment clip);
  Result<> finish() { return pass_on(0); }

  // The seams at which sound is missing, or may come twice.
  [[nodiscard]] const std::set<EventTime>& flaws() const { return flaws_; }

 private:
  Result<> pass_on(std::size_t keep);

  SegmentVisitor visit_;
  bool two_muxers_;
  std::deque<Segment> held_;
  std::optional<std::size_t> since_seam_;  // In clips, while one is not yet joined.
  std::set<EventTime> flaws_;
};

}  // namespace mixcast
