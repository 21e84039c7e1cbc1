#include "protocol/mesh/demand/outlook.h"

#include "protocol/mesh/neighbors/poll.h"

namespace mixcast {
namespace {

// By this age a segment has had its lanes and a few rounds of repair.
constexpr Duration kSettled = 1s;

// A lane that is merely late has a place, and waiting would not help it.
bool is_served(const Subscription& lane) {
  return lane.current() && lane.current()->standing != wire::Standing::kEvicted &&
         lane.state() != Subscription::State::kCutOff;
}

// Segments are counted by their numbers, so that a source that was silent owes none.
bool decodes(Instant now, const Store& store) {
  const auto held = store.from(0);
  const auto younger_than = [&](Duration age) {
    return std::ranges::find_if(
        held, [&](const Store::Entry& entry) { return now - entry.segment->born() <= age; });
  };
  const auto first = younger_than(2 * kSettled);
  const auto end = younger_than(kSettled);
  if (end == held.end() || now - store.last_verified() > kSettled) return false;
  const auto decoded =
      std::count_if(first, end, [](const Store::Entry& entry) { return entry.segment->body().has_value(); });
  return decoded >= std::min<SegmentId>(end->id - first->id, store.segments_in(kSettled)) * 9 / 10;
}

// Neighbors that seem silent count too: then the fault is likelier our own line's than a shortage.
bool is_sold_out(wire::Lane lane, wire::Bid bid, const Neighborhood& neighbors) {
  bool offered = false;
  for (const Neighbor* neighbor : neighbors.all()) {
    const auto& offer = neighbor->offer.lanes[lane];
    if (offer.age && (neighbor->offer.urgent_room > 0 || offer.affordable(bid))) return false;
    offered = offered || offer.age;
  }
  return offered;
}

}  // namespace

Admission::Outlook outlook_of(Instant now, const Neighborhood& neighbors, const Store& store,
                              const Supplier& supplier, const Lanes& lanes, bool carried) {
  bool served = true;
  bool sold_out = false;
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    if (is_served(lanes[lane])) continue;
    served = false;
    sold_out = sold_out || is_sold_out(lane, lanes.bid(lane), neighbors);
  }
  return {.served = served,
          .sold_out = sold_out,
          .whole = served || (!carried && decodes(now, store)),
          .giving = supplier.bookable_lanes() / wire::kLanes,
          .starving = store.flowing(now) ? count_starving(now, neighbors.all()) : 0};
}

}  // namespace mixcast
