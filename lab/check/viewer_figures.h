#pragma once

#include "lab/check/mesh_rules.h"

namespace mixcast::lab {

// Counts what the report shows about a viewer, but no promise covers.
class ViewerFigures {
 public:
  explicit ViewerFigures(Duration started) : started_(started) {}

  void decoded(const Decoded& decoded) { newest_decoded_ = std::max(newest_decoded_, decoded.segment); }
  void played(const Moment& now, const Output& output);
  void retried(const Moment& now);
  void changed(const Moment& now, Change change);
  void sampled(const Moment& now, const ViewerStats& stats);
  // A simulation ends with the source, where a process would go on to play what it holds.
  void cut_short(const Moment& now) const;
  // Once, when the viewer has gone.
  void count_life(const Moment& now, std::optional<Duration> first_picture_at) const;

 private:
  void count_room(const Moment& now, const ViewerStats& stats);
  void count_uplink(const Moment& now, const ViewerStats& stats);

  Duration started_;
  SegmentId newest_decoded_ = 0;
  SegmentId newest_played_ = 0;
  Rung rung_ = kWholeStream;
  Duration sampled_at_ = started_;
  Duration admitted_at_ = started_;  // When it last did not wait for a place.
  std::optional<Duration> first_played_at_;
  bool hit_early_ = false;
  bool retried_ = false;
  bool retried_in_calm_ = false;
  bool hindered_ = false;
  bool throttled_ = false;
  MeshRules rules_;
  Counts sampled_;  // The running totals at the last sample.
};

}  // namespace mixcast::lab
