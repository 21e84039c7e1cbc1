#include "protocol/mesh/supply/pusher.h"

#include "protocol/mesh/tuning.h"

namespace mixcast {
namespace {

// Repairs that go ahead of live packets delay all below us, so they get only this much time at once.
constexpr Duration kPressingBurst = 120ms;
// The packets of such repair that are offered, or taken on as a rescue, beyond the uplink's spare time.
constexpr int kMostPressing = 8;
constexpr Duration kRepairWait = 250ms;
constexpr Duration kInvitationRest = 100ms;
constexpr std::size_t kMaxWaiting = 256;
constexpr int kMostWaitingOfOne = 32;  // If it asks for segments that we lack.
constexpr int kMostHogs = 2;
// Between a lane's packets that are let through at once, so that every receiver gets its first early.
constexpr Duration kRoundSpacing = 4ms;
// A successor's backlog adds to the origin's lag, and beyond this would make more segments late than it
// saves.
constexpr Duration kSwamped = 650ms;
// An order whose lease has lapsed is granted anew, and still names the segment at which it once began.
constexpr Duration kOldestBacklog = 2s;

// With fewer, the CPU is no concern, and each lane keeps its own ranking.
constexpr int kLanesForTrains = 100 * wire::kLanes;

constexpr std::size_t kPushesPerLink = 48;
// A long round trip. A busy edge sends more in that time than a fixed number of pushes would hold.
constexpr Duration kLossMemory = 300ms;
// Beyond this, a push waits for the path's window with us, where it can still be dropped, and where it
// neither holds up statuses nor is charged to the pacer.
constexpr int kMostHeldBack = 4000;

// One receiver's places that cover a segment.
struct Train {
  double rank = 1;  // The best, in any lane.
  std::array<const Auction::Place*, wire::kLanes> places{};
};

// In the order in which they leave.
std::vector<Train> trains_of(const Supplier& supplier, SegmentId id) {
  std::vector<Train> trains;
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    for (const Auction::Place& place : supplier.auction(lane).places()) {
      trains.resize(std::max<std::size_t>(trains.size(), place.neighbor.link + 1));
      Train& train = trains[place.neighbor.link];
      train.rank = std::min(train.rank, place.rank);
      if (place.order.lane == lane && place.order.covers(id)) train.places[lane] = &place;
    }
  }
  std::ranges::stable_sort(trains, {}, &Train::rank);
  return trains;
}

}  // namespace

Pusher::Pusher(Neighborhood& neighbors, const Store& store, const Supplier& supplier, Policy& policy)
    : neighbors_(neighbors),
      store_(store),
      supplier_(supplier),
      policy_(policy),
      queue_(neighbors.max_links() * kPushesPerLink, policy.terms.trains ? kLossMemory : 0ms),
      allowances_(neighbors.max_links()),
      seeder_(neighbors, store) {}

void Pusher::tick(Instant now) {
  unpark(now);
  const bool was_seeking = seeder_.seeking();
  if (policy_.terms.seeds && is_on(Rule::kSeeding)) seeder_.tick(now, queue_.lag(now));
  if (seeder_.seeking() && !was_seeking && now > invited_ + kInvitationRest) invite_roots(now);
  std::erase_if(waiting_, [&](const Waiting& waiting) {
    if (now < waiting.placed + kRepairWait) return false;
    waiting_packets_ -= waiting.order.count;
    if (const Neighbor* neighbor = neighbors_.find(waiting.neighbor)) {
      neighbors_.post(*neighbor, wire::RepairRefusal{waiting.order.segment});
    }
    return true;
  });
}

void Pusher::invite_roots(Instant now) {
  invited_ = now;
  for (const Neighbor* neighbor : neighbors_.all()) {
    if (neighbor->served_lanes != 0) neighbors_.send_status(*neighbor);
  }
}

void Pusher::release(Instant now, HeldSegment& segment) {
  const SegmentId id = segment.header().id;
  // What the place's lane has let through since the last time.
  const auto push = [&](const Auction::Place& place, double rank, Duration spacing) {
    const wire::Lane lane = place.order.lane;
    const bool sealed = place.order.sealed;
    // A root that only watches has nobody waiting behind it.
    const bool is_root = policy_.terms.feeds_roots && place.standing == wire::Standing::kGranted &&
                         place.order.bid > leaf_bid(INT_MAX);
    const SendClass send_class =
        is_root || supplier_.is_feeder(place.neighbor) ? SendClass::kFeed : SendClass::kLive;
    Instant turn = now + from_ms(to_ms(policy_.terms.head_start) * rank);
    const int gate = segment.gate(lane, sealed);
    for (std::uint8_t index = segment.released(lane, sealed); index < gate; ++index, turn += spacing) {
      if (place.order.lean && segment.is_spare(lane, index)) continue;
      queue_.add({turn, now, segment.burst().total(), id, place.neighbor, lane, index, sealed, send_class,
                  segment.holdup(lane, index)});
    }
  };
  const bool in_trains = policy_.terms.trains && supplier_.booked() >= kLanesForTrains;
  for (const Train& train : in_trains ? trains_of(supplier_, id) : std::vector<Train>{}) {
    for (const Auction::Place* place : train.places) {
      if (place != nullptr) push(*place, train.rank, 0ms);
    }
  }
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    for (const bool sealed : {false, true}) {
      const int gate = segment.gate(lane, sealed);
      if (segment.released(lane, sealed) >= gate) continue;
      for (const Auction::Place& place : supplier_.auction(lane).places()) {
        if (!in_trains && place.order.lane == lane && place.order.sealed == sealed && place.order.covers(id))
          push(place, place.rank, kRoundSpacing);
      }
      segment.released(lane, sealed) = gate;
    }
  }
  serve_waiting(now, segment);
}

void Pusher::serve_waiting(Instant now, const HeldSegment& segment) {
  for (Waiting& waiting : waiting_) {
    wire::RepairOrder& order = waiting.order;
    if (order.segment != segment.header().id) continue;
    const int ready = segment.body()
                          ? order.count
                          : std::clamp<int>(segment.arrived_in(order.lanes) - order.held, 0, order.count);
    push_repair(now, waiting, segment.born(), std::min(ready, segment.blocks()));
    order.count -= ready;
    order.held += ready;
    waiting_packets_ -= ready;
  }
  std::erase_if(waiting_, [](const Waiting& waiting) { return waiting.order.count == 0; });
}

void Pusher::push_backlog(Instant now, const Neighbor& to, const wire::StandingOrder& order) {
  if (order.from == 0 || to.offer.full) return;
  const bool hurried =
      queue_.lag(now) < kSwamped && policy_.hurries(now, to, order, supplier_.auction(order.lane));
  for (const auto& [id, segment] : store_.from(order.from)) {
    if (!order.covers(id) || to.holdings.has(id) || now - segment->born() > kOldestBacklog) continue;
    if (!allow_extras(now, to, segment->released(order.lane, order.sealed))) continue;
    const bool first = hurried && now - segment->born() < tuning::kSuccession;
    for (std::uint8_t index = 0; index < segment->released(order.lane, order.sealed); ++index) {
      if (order.lean && segment->is_spare(order.lane, index)) break;
      queue_.add({segment->born() + index * kRoundSpacing, now, 0ms, id, to.id, order.lane, index,
                  order.sealed, first ? SendClass::kLive : SendClass::kBacklog, wire::Holdup::kBacklog});
    }
  }
}

void Pusher::handle_repair(Instant now, const Neighbor& from, const wire::RepairOrder& order) {
  const HeldSegment* segment = store_.find(order.segment);
  if (segment != nullptr && order.slack && seed(now, from, *segment, order.count)) return;
  const bool hopeless = segment == nullptr && order.segment < store_.holdings().newest;
  // Others have it, and the uplink is needed for what nobody has.
  const bool needless =
      segment != nullptr && order.slack && seeder_.seeking() && seeder_.overdue(now, *segment);
  // Twice the room, since the offer that the order answers is old.
  const bool affordable =
      order.count <= std::min(2 * repair_room(now, from, order.slack.has_value()), coding::kMaxBlocks);
  // A picture that stands still somewhere matters more than a few live packets' delay.
  const bool rescue = order.slack == 0ms && segment != nullptr && segment->body() &&
                      now - segment->born() > tuning::kLiveAge &&
                      order.count <= std::min(pressing_room(now), kMostPressing) && is_on(Rule::kRescue);
  const bool greedy =
      segment == nullptr && std::ranges::count(waiting_, from.id, &Waiting::neighbor) >= kMostWaitingOfOne;
  if (order.slack) allowances_[from].note_asked(now, order.count);
  if (hopeless || needless || greedy || hogs_a_seat(now, from) || !(affordable || rescue) ||
      waiting_.size() == kMaxWaiting || !allow_extras(now, from, order.count) ||
      !neighbors_.take_seat(now, from, SeatUse::kRepair)) {
    neighbors_.post(from, wire::RepairRefusal{order.segment});
    return;
  }

  waiting_packets_ += order.count;
  waiting_.push_back({from.id, order, now});
  if (segment != nullptr) serve_waiting(now, *segment);
}

// We would be left without seats for our own repairs.
bool Pusher::hogs_a_seat(Instant now, const Neighbor& asker) const {
  const auto is_hog = [&](const Neighbor* each) {
    return (each->served_lanes | each->ordered_lanes) == 0 && allowances_[*each].is_hog(now);
  };
  if (!is_hog(&asker) || neighbors_.seats().has_room(now, SeatUse::kBacklog)) return false;
  return std::ranges::count_if(neighbors_.all(), [&](const Neighbor* other) {
           return other != &asker && is_hog(other) && neighbors_.seats().held_by(now, other->id);
         }) >= kMostHogs;
}

bool Pusher::seed(Instant now, const Neighbor& to, const HeldSegment& segment, int count) {
  count = std::min(count, segment.blocks());
  if (!policy_.terms.seeds || !is_on(Rule::kSeeding) ||
      !seeder_.take(now, to, segment, count, time_for(count)) ||
      !neighbors_.take_seat(now, to, SeatUse::kRepair))
    return false;
  MIXCAST_TRACE("repair.seeded", {"segment", segment.header().id}, {"peer", to.peer}, {"count", count});
  for (int i = 0; i < count; ++i) {
    queue_.add({.turn = segment.born(),
                .queued = now - queue_.lag(now),
                .segment = segment.header().id,
                .neighbor = to.id,
                .holdup = wire::Holdup::kRepair});
  }
  return true;
}

void Pusher::handle_missing(Instant now, const Neighbor& from, const wire::Missing& missing) {
  for (Push& push : queue_.take_lost(from.id, missing)) {
    if (!allowances_[from].take_replacement(now)) return;
    push.queued = now;  // It keeps its old turn, and so goes first.
    push.holdup = wire::Holdup::kLoss;
    queue_.add(push);
  }
}

std::optional<Push> Pusher::take(Instant now) {
  for (;;) {
    const bool roots_wait = policy_.terms.feeds_roots && feeds();
    const bool ahead = !roots_wait && queue_.presses(now) && pressing_room(now) > 0;
    auto push = queue_.take(now, ahead);
    if (!push) return std::nullopt;
    const Neighbor* to = neighbors_.find(push->neighbor);
    if (to == nullptr || to->holdings.has(push->segment) || !neighbors_.seats().held_by(now, to->id))
      continue;
    if (is_excess(now, *to, *push)) continue;
    if ((to->windowed_out && to->held_back > kMostHeldBack) || !take_turn(now, *to, *push)) {
      parked_.push_back(*push);
      continue;
    }
    if (ahead) {
      const Rate share = supplier_.capacity() * policy_.terms.pressing_share;
      pressed_until_ = std::max(pressed_until_, now) + share.time_for(kPacketBytes);
    }
    // Whoever takes over from the dead needs the time more. Suspicion may be wrong, so a live push is only
    // put off.
    if (!push->lane || now == push->queued || !neighbors_.suspects(*to, policy_.terms.cadence)) return push;
    if (std::exchange(push->send_class, SendClass::kBacklog) <= SendClass::kLive) queue_.add(*push);
  }
}

// A host that is behind spends no time on those whom it has evicted, or all others would stay late.
bool Pusher::is_excess(Instant now, const Neighbor& to, const Push& push) const {
  if (!push.lane || push.send_class != SendClass::kLive || now - push.queued < push.burst + tuning::kTwoTries)
    return false;
  const Auction::Place* place = supplier_.auction(*push.lane).find(to, *push.lane);
  return place != nullptr && place->standing == wire::Standing::kEvicted &&
         supplier_.booked() > supplier_.lanes() + 1;
}

bool Pusher::take_turn(Instant now, const Neighbor& to, const Push& push) {
  const HeldSegment* segment = store_.find(push.segment);
  if (segment == nullptr || store_.stream_rate() == Rate{}) return true;
  return allowances_[to].take_turn(now,
                                   store_.stream_rate().time_for(segment->header().size / segment->blocks()));
}

void Pusher::unpark(Instant now) {
  const Instant head = now - queue_.lag(now);
  std::erase_if(parked_, [&](Push push) {
    const Neighbor* to = neighbors_.find(push.neighbor);
    if (to == nullptr || now - push.queued > tuning::kLiveAge) return true;
    // One receiver's pace is no lag of ours, or all others would be refused repairs. It expires as before.
    if (!to->windowed_out && push.queued < head) push.burst -= head - std::exchange(push.queued, head);
    if (to->held_back == 0) queue_.add(push);
    return to->held_back == 0;
  });
}

void Pusher::note_sent(const Neighbor& to, const Push& push, std::uint16_t counter) {
  if (push.holdup != wire::Holdup::kLoss) allowances_[to].note_fresh_packet();
  queue_.note_sent(push, counter);
}

void Pusher::describe(Instant now, const Neighbor& to, wire::Offer& offer) const {
  const int for_seeds = seeder_.seeking() && to.served_lanes != 0 ? coding::kMaxBlocks : 0;
  offer.repair_room = std::min(std::max(repair_room(now, to, to.offer.plays), for_seeds), to.window_room());
}

// What the uplink has left beside its standing orders.
Rate Pusher::spare_rate() const {
  const double free_share = std::max(1 - supplier_.booked() / std::max(supplier_.lanes(), 1.0), 0.05);
  return std::max(supplier_.capacity(), Rate::kbps(100)) * free_share;
}

int Pusher::repair_room(Instant now, const Neighbor& to, bool has_deadline) const {
  if (supplier_.capacity() == Rate{} || supplier_.shuts_out(to) ||
      !neighbors_.seats().available(now, to.id, SeatUse::kRepair))
    return 0;
  const auto spare = static_cast<int>(spare_rate().bytes_in(wire::kRoomSpan) / kPacketBytes);
  if (!has_deadline && !policy_.starts(to)) return 0;
  // A keyframe that is passing through is no reason to refuse a joiner: its backlog waits for it.
  if (!has_deadline) return std::clamp(3 * spare - queue_.size(SendClass::kBacklog), 0, spare);
  // When live packets are late, that is why repairs are wanted, and serving them would keep it so.
  if (queue_.lag(now) > policy_.terms.behind) return 0;
  const int room = spare + std::min(pressing_room(now), kMostPressing);
  return std::max(room - queue_.size(SendClass::kRepair) - waiting_packets_, 0);
}

// How many repairs may go ahead of live packets now.
int Pusher::pressing_room(Instant now) const {
  const Duration used = from_ms(to_ms(std::max(pressed_until_, now) - now) * policy_.terms.pressing_share);
  return static_cast<int>(supplier_.capacity().bytes_in(kPressingBurst - used) / kPacketBytes);
}

Duration Pusher::time_for(int packets) const {
  return std::max(supplier_.capacity(), Rate::kbps(100)).time_for(std::max(packets, 1) * kPacketBytes);
}

bool Pusher::allow_extras(Instant now, const Neighbor& to, int packets) {
  return allowances_[to].take_extra(now, time_for(packets));
}

void Pusher::push_repair(Instant now, const Waiting& waiting, Instant born, int count) {
  const auto& slack = waiting.order.slack;
  // Among those that are overdue, the oldest goes first.
  const Instant due =
      slack > 0ms ? waiting.placed + *slack : std::min(waiting.placed, born + tuning::kLiveAge);
  for (int i = 0; i < count; ++i) {
    queue_.add({.turn = due - tuning::kLastTry + i * kRoundSpacing,
                .queued = now,
                .segment = waiting.order.segment,
                .neighbor = waiting.neighbor,
                .send_class = slack ? SendClass::kRepair : SendClass::kBacklog,
                .holdup = wire::Holdup::kRepair});
  }
}

}  // namespace mixcast
