#include "protocol/mesh/demand/start_points.h"

#include "protocol/mesh/neighbors/poll.h"
#include "protocol/mesh/tuning.h"

namespace mixcast {
namespace {

// How far back a new standing order may begin. Its backlog travels on down the lane, where it makes others
// late and move in turn, so a long delay must not lengthen it. What is older is left to repair.
Duration longest_backlog(const Situation& situation) {
  if (!situation.playing) return tuning::kStillLive;
  return std::clamp(situation.deadline - tuning::kStillLive, tuning::kStillLive,
                    tuning::kLiveAge + tuning::kStillLive);
}

// The oldest segment that is short of this lane's packets.
const HeldSegment* first_owed(Instant now, std::span<const Store::Entry> held, wire::Lane lane,
                              bool trusts_repairs) {
  for (const auto& [id, segment] : held) {
    if (!segment->body() && segment->owed(lane) > 0 && !(trusts_repairs && segment->in_repair(now)))
      return segment.get();
  }
  return nullptr;
}

}  // namespace

SegmentId start_point(Instant now, const Neighborhood& neighbors, const Store& store,
                      const Neighbor& supplier, wire::Lane lane, const Subscription& subscription,
                      const Situation& situation) {
  // Behind our own queue, the live edge is further on than it seems. What lies before it is left to repair.
  if (const SegmentId newest = supplier.holdings.newest; newest != 0 && neighbors.full()) {
    const Duration queue = std::min<Duration>(neighbors.clock().own_delay(now), 1s);
    return std::min(std::max(newest, store.holdings().newest) + 1, newest + store.segments_in(1s)) +
           store.segments_in(queue + supplier.offer.decode_age / 2);
  }
  auto held = store.from(situation.live_edge);
  while (!held.empty() && now - held.front().segment->born() > longest_backlog(situation))
    held = held.subspan(1);
  // An order that began at a made-up number would owe nothing, and so would never be moved.
  const SegmentId known = std::max(supplier.holdings.newest, store.holdings().newest);
  while (!held.empty() && known != 0 && held.back().id > known + store.segments_in(kMaxDelay))
    held = held.first(held.size() - 1);

  // A root that leaves loses its place to its standby at once, so it cannot bridge a change of hands.
  const auto& current = subscription.current();
  if (const Neighbor* old = current ? neighbors.find(current->supplier) : nullptr;
      old != nullptr && subscription.state() == Subscription::State::kFlowing &&
      !subscription.falling_back(now) && subscription.age(now) == subscription.usual_age() &&
      subscription.last_segment() != 0) {
    // Far enough ahead for the grant to come back, and for the old supplier to hear of it.
    return std::max(subscription.last_segment(), situation.live_edge) + 2 +
           store.segments_in(supplier.path.round_trip() + old->path.round_trip() + 20ms);
  }
  // Where cheats are about, a lane that has lost its supplier has often had nothing from it, and the repairs
  // may be ordered from its like. In step there is no time to order those again.
  const bool trusts_repairs =
      current || !situation.playing || !situation.in_step || !polled_cheats(neighbors.all());
  if (const HeldSegment* owed = first_owed(now, held, lane, trusts_repairs)) return owed->header().id;
  if (!held.empty()) return held.back().id + 1;
  const SegmentId newest = supplier.holdings.newest;
  if (newest == 0) return 0;
  const int reach = store.segments_in(longest_backlog(situation) - supplier.offer.decode_age);
  const SegmentId next = std::max({situation.live_edge, store.holdings().newest + 1, newest - reach});
  // A supplier's advert may be old, but only a lie puts the edge far beyond it.
  return next > newest + store.segments_in(1s) ? newest + 1 : next;
}

}  // namespace mixcast
