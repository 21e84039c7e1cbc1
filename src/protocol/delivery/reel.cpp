#include "protocol/delivery/reel.h"

#include <algorithm>

namespace mixcast::delivery {

// Of two copies in one rung the mesh's stays, or else the first. A source's second rung replaces its first.
void Reel::add(Queued segment) {
  if (queue_.size() == kMostQueued) return;
  auto at = queue_.end();
  while (at != queue_.begin() && std::prev(at)->id >= segment.id) --at;
  while (at != queue_.end() && at->id == segment.id) {
    const bool same_rung = at->rung == segment.rung;
    if (same_rung && (at->from_mesh || !segment.from_mesh)) return;
    if (same_rung || at->from_mesh == segment.from_mesh)
      at = queue_.erase(at);
    else if (at->from_mesh)
      ++at;
    else
      break;
  }
  queue_.insert(at, std::move(segment));
}

Queued Reel::take_first() {
  Queued first = std::move(queue_.front());
  queue_.erase(queue_.begin());
  return first;
}

void Reel::cut(SegmentId from) {
  for (auto at = queue_.begin(); at != queue_.end();)
    at = at->id >= from && !at->from_mesh ? queue_.erase(at) : std::next(at);
}

void Reel::cut_at_keyframe_after(SegmentId id) {
  if (queue_.empty() || newest().id <= id) return;
  auto at = queue_.begin();
  while (at != queue_.end() && (!at->keyframe || at->id <= id)) ++at;
  while (at != queue_.end()) at = queue_.erase(at);
}

void Reel::keep_to_longer_rung() {
  for (auto at = queue_.begin(); at != queue_.end();) {
    const auto other = std::next(at);
    const bool is_fork = at->keyframe && other != queue_.end() && other->id == at->id && other->keyframe;
    at = is_fork && last_in_row(&*other)->id > last_in_row(&*at)->id ? queue_.erase(at) : other;
  }
}

void Reel::cut_at_fork() {
  const auto fork = std::ranges::adjacent_find(queue_, [](const Queued& one, const Queued& other) {
    return one.id == other.id && one.keyframe && other.keyframe;
  });
  if (fork != queue_.end()) cut(fork->id);
}

const Queued* Reel::cut_point() const {
  const Queued* point = nullptr;
  for (const Queued& each : queue_) {
    if (each.keyframe && !each.from_mesh) point = &each;
  }
  return point;
}

const Queued* Reel::last_joint(std::pair<SegmentId, SegmentId> ids, Rung rung) const {
  const Queued* joint = nullptr;
  for (const Queued& each : queue_) {
    if (each.id >= ids.first && each.id <= ids.second && !each.from_mesh &&
        (each.keyframe || each.rung == rung))
      joint = &each;
  }
  return joint;
}

bool Reel::edge_has_other_rung(SegmentId id, Rung rung) const {
  return std::ranges::any_of(queue_, [&](const Queued& each) {
    return each.id == id && !each.from_mesh && each.rung != rung && !each.keyframe;
  });
}

const Queued* Reel::last_in_row(const Queued* played) const {
  if (played == nullptr && (queue_.empty() || !first().keyframe)) return nullptr;
  const Queued* last = played != nullptr ? played : &first();
  for (const Queued& next : queue_) {
    if ((next.id == last->id + 1 || next.follows == last->id) && (next.keyframe || next.rung == last->rung))
      last = &next;
  }
  return last;
}

}  // namespace mixcast::delivery
