#include "mesh/demand/start_points.h"

#include "mesh/tuning.h"

namespace mixcast {
namespace {

// How far back a new standing order may begin. Its backlog travels on down the lane, where it makes others
// late and move in turn, so a long delay must not lengthen it. What is older is left to repair.
Duration longest_backlog(const Situation& situation) {
  return std::max<Duration>(tuning::horizon(situation.delay) - 400ms, 400ms);
}

// How old a keyframe a joiner takes. An older one starts the picture sooner, but is fetched as a backlog.
Duration keyframe_lookback(const Situation& situation) {
  // One that is back from a fault is owed all that was born since, so it takes any keyframe that can still
  // play.
  if (situation.interrupted) return situation.delay - 400ms;
  // With a long delay, it makes do with a slower start: long backlogs for a whole crowd would swamp the mesh.
  const Duration head_start = tuning::horizon(situation.delay) - tuning::kQuickStart;
  return head_start + std::min(situation.waited, tuning::kJoinLookback);
}

// A small segment fits in a few lanes, so a break can keep all of it from us.
std::optional<SegmentId> first_gap(std::span<const Store::Entry> held, Instant since) {
  const auto before = std::ranges::adjacent_find(held, [&](const Store::Entry& a, const Store::Entry& b) {
    return a.segment->born() > since && b.id != a.id + 1;
  });
  return before == held.end() ? std::nullopt : std::optional{before->id + 1};
}

}  // namespace

SegmentId join_point(const Neighbor& neighbor, const Store& store, const Situation& situation) {
  const wire::Holdings& held = neighbor.holdings;
  if (held.newest == 0) return 0;

  const Duration lookback = keyframe_lookback(situation) - neighbor.offer.decode_age;
  const bool from_keyframe = !situation.playing && held.since_keyframe * neighbor.offer.interval <= lookback;
  const SegmentId start = from_keyframe ? held.newest - held.since_keyframe : held.newest + 1;
  if (store.last_verified() == kLongAgo) return start;
  // One that has had the stream may still play what it holds, and must go on from there without a gap.
  const Duration missed = std::min(situation.missed, longest_backlog(situation)) - neighbor.offer.decode_age;
  const SegmentId resume = held.newest - store.segments_in(missed);
  return from_keyframe ? std::min(start, resume) : resume;
}

SegmentId StartPoints::choose(Instant now, const Neighbor& supplier, wire::Lane lane,
                              const Subscription& subscription, const Situation& situation) {
  const Store& store = exchange_.store;
  const auto held = store.from(0);
  const auto& current = subscription.current();
  if (const Neighbor* old = current ? exchange_.neighbors.find(current->supplier) : nullptr;
      old != nullptr && !subscription.silent_for(now) && !subscription.falling_back(now) &&
      !subscription.cut_off() && subscription.age(now) == subscription.usual_age() &&
      subscription.last_segment() != 0) {
    // A segment that the lane has left behind may be stuck everywhere below us, too.
    const auto owed = first_owed(now, lane, situation);
    if (owed && now - store.find(*owed)->born() > subscription.usual_age() + tuning::kSpeculation)
      return *owed;
    // Far enough ahead for the grant to come back, and for the old supplier to hear of it.
    return subscription.last_segment() + 2 + store.segments_in(supplier.round_trip + old->round_trip + 20ms);
  }
  if (now < start_until_ && subscription.last_segment() < start_) return start_;
  const auto gap = situation.playing ? first_gap(held, now - longest_backlog(situation)) : std::nullopt;
  if (const auto owed = first_owed(now, lane, situation)) return std::min(*owed, gap.value_or(*owed));
  if (gap) return *gap;
  if (!held.empty() && now - held.back().segment->born() < 700ms) return held.back().id + 1;
  start_ = std::max<SegmentId>(join_point(supplier, store, situation), 0);
  if (start_ != 0) start_until_ = now + tuning::kStartHold;
  return start_;
}

// The oldest segment that is still worth having, and short of this lane's packets.
std::optional<SegmentId> StartPoints::first_owed(Instant now, wire::Lane lane,
                                                 const Situation& situation) const {
  bool begun = situation.playing || exchange_.store.last_verified() != kLongAgo;
  for (const auto& [id, segment] : exchange_.store.from(0)) {
    // A joiner has no use for what comes before a keyframe, and little for an old keyframe.
    const Duration age = now - segment->born();
    const bool recent = begun ? age < longest_backlog(situation)
                              : segment->header().keyframe && age < keyframe_lookback(situation);
    begun = begun || recent;
    if (recent && !segment->body() && segment->owed(lane) > 0 && !segment->in_repair(now)) return id;
  }
  return std::nullopt;
}

}  // namespace mixcast
