#pragma once

#include <list>

#include "protocol/delivery/clip.h"

namespace mixcast::delivery {

struct Queued : Clip {
  Instant paced_from;  // Its birth by a clock that never jumps.
  Instant came;
  bool from_mesh = false;
  std::optional<SegmentId> follows;  // In the mesh: the number before it, unless the viewer had a break.
};

// The segments that wait to be played, by number. In a ladder the mesh and an edge may bring one number in
// different rungs. Then both wait, the mesh's first.
class Reel {
 public:
  // A server can send one signed segment after another, however old or new.
  static constexpr std::size_t kMostQueued = 4096;

  void add(Queued segment);
  Queued take_first();
  // Forgets what an edge has brought from this number on.
  void cut(SegmentId from);
  // Forgets the first keyframe after this number, and all behind it.
  void cut_at_keyframe_after(SegmentId id);
  // Forgets each keyframe of the mesh's from which it could not play on as far as from an edge's in another
  // rung.
  void keep_to_longer_rung();
  // Forgets an edge's segments from the first keyframe that the mesh has brought in another rung.
  void cut_at_fork();

  [[nodiscard]] bool empty() const { return queue_.empty(); }
  [[nodiscard]] const Queued& first() const { return queue_.front(); }
  [[nodiscard]] const Queued& newest() const { return queue_.back(); }
  // The newest keyframe that an edge has brought, if any.
  [[nodiscard]] const Queued* cut_point() const;
  // Of an edge's segments with these numbers or between, the last that could follow one of that rung.
  [[nodiscard]] const Queued* last_joint(std::pair<SegmentId, SegmentId> ids, Rung rung) const;
  // Whether an edge has brought this number in any other rung.
  [[nodiscard]] bool edge_has_other_rung(SegmentId id, Rung rung) const;
  // How far it can play on from `played`, or without that from a keyframe at its head. Null if not at all.
  [[nodiscard]] const Queued* last_in_row(const Queued* played) const;

 private:
  std::list<Queued> queue_;
};

}  // namespace mixcast::delivery
