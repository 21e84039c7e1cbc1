#pragma once

#include <deque>
#include <set>

#include "archive/archive_reader.h"

namespace mixcast {

// Joins AAC sound where a recording goes from one server's version to another's (a *seam*), and the pictures
// go on without a break. Two muxers need not be equally far with the sound there (media/aac_packets.h).
//
// Frames that come again, with the same bytes for the same time, are left out. Only a PES packet that loses
// some is written anew, so one muxer's stream passes as it is.
class Seams {
 public:
  // It gets each clip a few hundred clips later.
  explicit Seams(SegmentVisitor visit) : visit_(std::move(visit)) {}

  // Both fail only if `visit` does.
  Result<> add(Segment clip);
  Result<> finish() { return pass_on(0); }

  // The seams at which sound is missing, or may come twice.
  [[nodiscard]] const std::set<EventTime>& flaws() const { return flaws_; }

 private:
  Result<> pass_on(std::size_t keep);

  SegmentVisitor visit_;
  std::deque<Segment> held_;
  std::optional<std::size_t> since_seam_;  // In clips, while one is not yet joined.
  std::set<EventTime> flaws_;
};

}  // namespace mixcast
