#pragma once

#include <deque>
#include "base/ladder.h"
#include "base/segment.h"
#include "protocol/mesh/segments/piece.h"

namespace mixcast {

// Joins one rung's versions into pieces, at the origin.
//
// A piece costs a signature and a manifest, and one that is smaller than a packet for each lane could vanish
// in a single broken lane. So empty versions and sound wait for the rung's next picture, and a thin rung's
// pictures wait for each other. A switch point always begins a piece.
class Packer {
 public:
  explicit Packer(bool omit_media) : omit_media_(omit_media) {}

  void add(Instant now, const Segment& segment, const Version& version);
  void flush();
  // Its `id` is the number of its first version.
  [[nodiscard]] std::optional<Segment> poll(Instant now);

 private:
  [[nodiscard]] bool takes(const Segment& segment, const Version& version) const;

  bool omit_media_;
  Segment open_;
  PieceIndex index_;
  Instant due_ = kNever;
  int pictures_ = 0;
  double mean_size_ = 8000;  // Of a version with video. It starts high: a rung has to prove thin.
  std::deque<Segment> done_;
};

}  // namespace mixcast
