#include "mesh/rescue.h"

#include "mesh/tuning.h"

namespace mixcast {
namespace {

// By this age, its neighbors have normally decoded a segment and said so.
constexpr Duration kStuck = 600ms;

}  // namespace

void Rescue::tick(Instant now, Duration delay) {
  while (!gifts_.empty() && now - gifts_.front().given > 500ms) gifts_.pop_front();
  const bool failing = roots_are_failing(now);
  bool stuck = false;
  for (const auto& [id, segment] : exchange_.store.from(0)) {
    const Duration age = now - segment->born();
    if (age > tuning::horizon(delay) - kStuck / 2 || (age < kStuck && !failing) || decoded_anywhere(id))
      continue;
    stuck = stuck || age >= kStuck;
    if (age > 1300ms) continue;
    if (std::ranges::count(gifts_, id, &Gift::segment) == 0) give(now, *segment);
  }
  exchange_.pusher.set_rescuing(stuck);
}

bool Rescue::roots_are_failing(Instant now) const {
  int lanes = 0;
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    if (now - exchange_.supplier.last_loss(lane) < 1s) ++lanes;
  }
  return lanes >= 2;
}

bool Rescue::decoded_anywhere(SegmentId id) const {
  return std::ranges::any_of(exchange_.neighbors.all(), [&](const Neighbor* neighbor) {
    return neighbor->holdings.has(id) || neighbor->holdings.newest - id >= 64;
  });
}

// In turn, since each gift must be passed on many times.
Neighbor* Rescue::next_root() {
  const auto& all = exchange_.neighbors.all();
  for (std::size_t tried = 0; tried < all.size(); ++tried) {
    Neighbor* neighbor = all[++turn_ % all.size()];
    if (neighbor->served_lanes != 0 && exchange_.neighbors.lag_of(*neighbor) < tuning::kRootSilence)
      return neighbor;
  }
  return nullptr;
}

void Rescue::give(Instant now, const HeldSegment& segment) {
  const Neighbor* root = next_root();
  if (root == nullptr) return;
  gifts_.push_back({segment.header().id, now});
  exchange_.pusher.push_first(now, root->id, segment.header().id, segment.blocks());
}

}  // namespace mixcast
