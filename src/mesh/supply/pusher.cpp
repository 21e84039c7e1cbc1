#include "mesh/supply/pusher.h"

#include "mesh/tuning.h"

namespace mixcast {
namespace {

constexpr Duration kRepairWait = 250ms;
constexpr std::size_t kMaxWaiting = 256;
// A repair that would wait longer for its turn is refused.
constexpr Duration kRepairHorizon = 200ms;
// Between a lane's packets that are let through at once, so that every receiver gets its first early.
constexpr Duration kRoundSpacing = 4ms;
// A successor's backlog adds to the origin's lag, and beyond this would make more segments late than it
// saves.
constexpr Duration kSwamped = 650ms;
// Or a root could fall silent for a moment, and then order its backlog again and again.
constexpr Duration kFavorRest = 2s;

// What a joiner has ordered of the past must not hold up the live packets of others, even if it is only just
// reaching us.
bool is_backlog(const Auction::Place& place, const HeldSegment& segment) {
  return place.joiner && segment.born() + 150ms < place.since;
}

}  // namespace

Pusher::Pusher(Neighborhood& neighbors, const Store& store, const Supplier& supplier, std::size_t capacity)
    : neighbors_(neighbors), store_(store), supplier_(supplier), queue_(capacity) {}

void Pusher::tick(Instant now) {
  if (queue_.empty()) spare_until_ = now;
  std::erase_if(waiting_, [&](const Waiting& waiting) {
    if (now < waiting.until) return false;
    waiting_packets_ -= waiting.order.count;
    if (Neighbor* neighbor = neighbors_.find(waiting.neighbor)) {
      neighbors_.post(*neighbor, wire::RepairRefusal{waiting.order.segment});
    }
    return true;
  });
}

void Pusher::release(Instant now, HeldSegment& segment) {
  const SegmentId id = segment.header().id;
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    for (const bool sealed : {false, true}) {
      std::uint8_t& released = segment.released(lane, sealed);
      for (int step = 0; released < segment.gate(lane, sealed); ++released, ++step) {
        for (const Auction::Place& place : supplier_.places(lane)) {
          if (place.order.lane != lane || place.order.sealed != sealed || !place.order.covers(id)) continue;
          const Duration behind =
              from_ms(to_ms(tuning::kHeadStart) * place.rank) + step * kRoundSpacing +
              (place.standing == wire::Standing::kEvicted && !supplier_.retired() ? tuning::kEvictedLag
                                                                                  : 0ms);
          queue_.add({now + behind, id, place.neighbor, lane, released, sealed, is_backlog(place, segment),
                      segment.holdup(lane, released)});
        }
      }
    }
  }
  if (!segment.body()) return;
  std::erase_if(waiting_, [&](const Waiting& waiting) {
    if (waiting.order.segment != id) return false;
    waiting_packets_ -= waiting.order.count;
    push_repair(now, waiting.neighbor, waiting.order);
    return true;
  });
}

void Pusher::push_backlog(Instant now, Neighbor& to, const wire::StandingOrder& order) {
  if (order.from == 0) return;
  const bool succeeds = takes_over(now, to, order);
  if (succeeds) to.favored = now;
  Instant turn = now;
  const Instant front = front_of_queue(now);
  for (const auto& [id, segment] : store_.from(order.from)) {
    if (!order.covers(id) || to.holdings.has(id)) continue;
    if (!allow_extras(now, to, segment->released(order.lane, order.sealed))) continue;
    const bool first = succeeds && now - segment->born() < tuning::kSuccession;
    for (std::uint8_t index = 0; index < segment->released(order.lane, order.sealed); ++index) {
      turn = first ? std::max(front, segment->born()) : turn + kRoundSpacing;
      queue_.add({turn, id, to.id, order.lane, index, order.sealed, !first, wire::Holdup::kBacklog});
    }
  }
}

void Pusher::handle_repair(Instant now, Neighbor& from, const wire::RepairOrder& order) {
  const HeldSegment* segment = store_.find(order.segment);
  if (order.pressing && segment != nullptr && push_pressing(now, from, *segment, order.count)) return;
  const bool hopeless = segment == nullptr && order.segment < store_.holdings().newest;
  const bool affordable = repair_room(now) * 2 >= order.count && order.count <= coding::kMaxBlocks;
  if (hopeless || !affordable || !has_repair_seat(now, from) || waiting_.size() == kMaxWaiting ||
      !allow_extras(now, from, order.count)) {
    neighbors_.post(from, wire::RepairRefusal{order.segment});
    return;
  }

  from.hold_seat(now + kRepairSeatHold);
  if (segment != nullptr && segment->body()) return push_repair(now, from.id, order);
  waiting_packets_ += order.count;
  waiting_.push_back({from.id, order, now + kRepairWait});
}

void Pusher::handle_missing(Instant now, Neighbor& from, const wire::Missing& missing) {
  std::vector<Push> lost = queue_.take_lost(from.id, missing);
  if (lost.size() < missing.count) neighbors_.send_status(from);
  for (Push& push : lost) {
    // On a line that drops because it is full, more would only make it worse.
    if (spare_until_ > now + 2 * kRepairHorizon) return;
    spare_until_ = std::max(spare_until_, now) + spare_spacing();
    push.turn = now - tuning::kHeadStart;
    push.holdup = wire::Holdup::kLoss;
    queue_.add(push);
  }
}

void Pusher::describe(Instant now, const Neighbor& to, wire::Offer& offer) const {
  if (has_repair_seat(now, to)) offer.repair_room = std::min(repair_room(now), UINT8_MAX);
  offer.pressing_room = std::min(pressing_room(now, to), tuning::kPressingRoom);
}

// What the origin sent to a root that has failed, nobody below has got. So its successor's backlog goes ahead
// of all newer packets, even of those that are waiting already.
bool Pusher::takes_over(Instant now, const Neighbor& to, const wire::StandingOrder& order) const {
  const bool rested = to.favored == now || now - to.favored > kFavorRest;
  return supplier_.is_origin() && rested && (order.bid >= tuning::kRelayBid || to.succeeded == now) &&
         now - supplier_.last_loss(order.lane) < tuning::kSuccession && queue_.lag(now) < kSwamped;
}

Instant Pusher::front_of_queue(Instant now) const {
  return now - std::max<Duration>(queue_.lag(now), 0ms) - 1us;
}

// How often the uplink has time for a packet beside its standing orders.
Duration Pusher::spare_spacing() const {
  const double free_share =
      std::max(1 - supplier_.load() / std::max(supplier_.lanes_in(1), 1.0), rescuing_ ? 0.3 : 0.05);
  return (std::max(supplier_.capacity(), Rate::kbps(100)) * free_share).time_for(kPacketBytes);
}

bool Pusher::has_repair_seat(Instant now, const Neighbor& to) const {
  return supplier_.can_seat(now, to, supplier_.standing_by() ? tuning::kStandbySeats : tuning::kRepairSeats);
}

int Pusher::repair_room(Instant now) const {
  // When live packets are late, that is why repairs are wanted, and serving them would keep it so.
  if (supplier_.capacity() == Rate{} ||
      queue_.lag(now) > (supplier_.is_origin() ? tuning::kOriginBehind : tuning::kBehind))
    return 0;
  const Duration free = now + kRepairHorizon - std::max(spare_until_, now);
  return std::max(static_cast<int>(free / spare_spacing()) - waiting_packets_, 0);
}

double Pusher::pressing_share() const {
  return supplier_.is_origin() ? tuning::kOriginPressingShare : tuning::kPressingShare;
}

int Pusher::pressing_room(Instant now, const Neighbor& to) const {
  if (queue_.lag(now) > tuning::kBehind || !supplier_.can_seat(now, to, tuning::kPressingSeats)) return 0;
  const Duration used = from_ms(to_ms(std::max(pressed_until_, now) - now) * pressing_share());
  return std::clamp<int>(supplier_.capacity().bytes_in(tuning::kPressingBurst - used) / kPacketBytes, 0,
                         coding::kMaxBlocks / 2);
}

// One neighbor's repairs and backlog may take the whole uplink for a second, but in the long run only a
// third.
bool Pusher::allow_extras(Instant now, Neighbor& to, int packets) const {
  if (to.extras_from > now + 3s) return false;
  const Duration each = std::max(supplier_.capacity(), Rate::kbps(100)).time_for(3 * kPacketBytes);
  to.extras_from = std::max(to.extras_from, now) + each * std::max(packets, 1);
  return true;
}

bool Pusher::push_pressing(Instant now, Neighbor& to, const HeldSegment& segment, int count) {
  if (!segment.body() || count == 0 || count > 2 * pressing_room(now, to) || !allow_extras(now, to, count))
    return false;
  to.hold_seat(now + kRepairSeatHold);
  pressed_until_ = std::max(pressed_until_, now) +
                   (supplier_.capacity() * pressing_share()).time_for(count * kPacketBytes);
  const Push push{.turn = front_of_queue(now),
                  .segment = segment.header().id,
                  .neighbor = to.id,
                  .holdup = wire::Holdup::kRepair};
  for (int i = 0; i < count; ++i) queue_.add(push);
  return true;
}

// Repairs take turns only as fast as the uplink has time to spare, so they never pile up ahead of live
// packets. An idle uplink sends them sooner.
void Pusher::push_repair(Instant now, NeighborId to, const wire::RepairOrder& order) {
  for (int i = 0; i < order.count; ++i) {
    queue_.add({.turn = std::max(now, spare_until_),
                .segment = order.segment,
                .neighbor = to,
                .holdup = wire::Holdup::kRepair});
    spare_until_ = std::max(now, spare_until_) + spare_spacing();
  }
}

}  // namespace mixcast
