#include "protocol/mesh/demand/lanes.h"

#include "protocol/mesh/tuning.h"

namespace mixcast {
namespace {

using wire::Standing;
using State = Subscription::State;

// Every move disturbs all who get the lane from us, so it must be worth it. A relay's gain is shared by all
// below it.
constexpr Duration kSwitchMargin = 42ms;
constexpr Duration kRelayMargin = 10ms;
constexpr int kCalmPercent = 10;  // Of the slack, which a move must gain too.
constexpr int kTollPercent = 25;
constexpr int kGapPercent = 25;  // For which the stream may stand before lanes are no longer offered.
// A page's HTTP stream has the picture meanwhile, so a joiner chooses as calmly as it will later.
constexpr Duration kBesideStream = 1500ms;
constexpr Duration kMovePeriod = 800ms;  // The mean time between moves for the better, over all lanes.
constexpr Duration kCrowdedPenalty = 50ms;
constexpr Duration kStrandedWait = 300ms;  // For a break further up the lane to be mended.
constexpr Duration kPlanPeriod = 100ms;
constexpr Duration kOriginPatience = 300ms;
constexpr Duration kPause = 600ms;
// No order begins further ahead: that is a pause, or the way round a queue of our own.
constexpr Duration kFurthestStart = 2s;
constexpr Duration kYieldMemory =
    10s;                       // For which no other lane moves to a path that one was asked to leave.
constexpr int kFewPaused = 2;  // For a hole that one pause will fill.

// A window is half closed after each loss, and should then still carry its lanes.
int lanes_in_window(const Neighbor& supplier, const Store& store) {
  if (!supplier.windowed) return wire::kLanes;
  const Duration round_trip = (supplier.path.least_round_trip() + supplier.path.round_trip()) / 2;
  const std::int64_t in_flight = lane_rate(store.stream_rate(), store.interval()).bytes_in(round_trip);
  return std::clamp<std::int64_t>(supplier.traits.window / 2 / std::max<std::int64_t>(in_flight, 1), 1,
                                  wire::kLanes);
}

// A server's bytes cost money, so the edge counts as this much later than it is. It is less for a viewer that
// passes the lane on, since its delay is that of many. With slack, a viewer's offer bears the price of a move
// and of a seat, and the edge must still be the dearer.
Duration edge_toll(int receivers, Duration slack) {
  return std::max<Duration>(450ms - receivers * 25ms, 60ms) + slack * kTollPercent / 100;
}

// Whether a lane that flows must move all the same: it is too late to be passed on, or it is only lent.
bool must_move(Instant now, const Subscription& lane, const Neighborhood& neighbors) {
  const Neighbor* supplier = neighbors.find(lane.current()->supplier);
  return lane.age(now) >= tuning::kLiveAge || supplier == nullptr || neighbors.is_edge(supplier->peer);
}

[[maybe_unused]] std::string_view cause_of_move(const Subscription& lane) {
  if (!lane.current()) return "none";
  if (lane.state() != State::kFlowing) return lane.state() == State::kSilent ? "silent" : "cut_off";
  if (lane.current()->yields) return "yields";
  return name_of(lane.current()->standing.value_or(Standing::kGranted));
}

}  // namespace

Lanes::Lanes(Neighborhood& neighbors, const Store& store, Exchange& exchange, ViewerPolicy& policy,
             Random& random)
    : neighbors_(neighbors),
      store_(store),
      exchange_(exchange),
      policy_(policy),
      bidder_(exchange, policy, random),
      yielded_(neighbors.max_links()) {
  sealed_until_.fill(kLongAgo);
}

void Lanes::handle_status(Instant now, const Neighbor& from, const wire::Status& status, PeerId origin) {
  for (const wire::Grant& grant : status.grants)
    lanes_[grant.lane].handle_grant(now, from, believed_grant(grant, from.peer, origin), neighbors_);
  if (std::ranges::any_of(status.grants, &wire::Grant::yields)) yielded_[from] = now;
}

void Lanes::note_segment(const HeldSegment& segment) {
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    const SegmentId id = segment.header().id;
    const bool coming = id > lanes_[lane].last_segment() && lanes_[lane].covering(id) != nullptr;
    if (coming && segment.owed(lane) > 0) lanes_[lane].note_owed(segment.born() + segment.burst().queued);
  }
}

void Lanes::note_packet(Instant now, NeighborId from, wire::Lane lane, const HeldSegment& segment) {
  lanes_[lane].note_packet(now, from, segment);
}

void Lanes::start_over(Instant now) {
  const auto held = store_.from(0);
  const auto oldest = std::ranges::find_if(held, [&](const Store::Entry& entry) {
    return !entry.segment->body() && now - entry.segment->born() < 1s;
  });
  const SegmentId from = believed(oldest != held.end() ? oldest->id : wire::kNoEnd);
  for (Subscription& lane : lanes_) lane.renew(now, from, true, neighbors_);
}

void Lanes::tick(Instant now, const Situation& situation) {
  wanted_ = situation.lanes;
  most_suppliers_ = situation.most_suppliers;
  broken_lane_ = situation.broken_lane;
  slack_ = std::max(neighbors_.slack(),
                    situation.shares_line && neighbors_.in_shard() ? kBesideStream : Duration{});
  waiting_ = situation.admission == Admission::State::kWaiting;
  newcomer_ = situation.admission == Admission::State::kWatching && !situation.playing &&
              !situation.captive && situation.overdue() < 0ms;
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    if (!wants(lane)) lanes_[lane].cancel(now, neighbors_);
    if (!urgent(now, lane) || situation.admission != Admission::State::kWatching) content_[lane] = now;
    lanes_[lane].tick(now, neighbors_, store_);
    const auto& current = lanes_[lane].current();
    neighbors_.lan().note_supplier(
        now, lane, current && !urgent(now, lane) ? neighbors_.find(current->supplier) : nullptr,
        bidder_.receivers(lane) > 0);
    recall_from_future(now, lane);
    keep_sealing(now, lane, situation.wary || exchange_.supplier().wanted_sealed(lane));
    exchange_.set_feed(lane, feed(now, lane, situation));
  }
  bidder_.tick(situation);
  policy_.set_standing_by(situation.duty && !urgent(now, *situation.duty));
}

bool Lanes::plan(Instant now, const Situation& situation) {
  if (now < next_plan_ && !any_urgent(now)) return false;
  next_plan_ = now + kPlanPeriod;

  const auto& neighbors = neighbors_.all();
  thread_local schedule::LaneSnapshot snapshot;
  snapshot.options.clear();
  snapshot.neighbors.clear();
  const Needs needs = this->needs(now);
  bool promising = false;
  for (const Neighbor* neighbor : neighbors)
    promising = add_options(now, *neighbor, needs, snapshot) || promising;
  if (!promising) return false;

  snapshot.weights.clear();
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane)
    snapshot.weights.push_back(1 + std::max(bid(lane) - tuning::kPlayingBid, 0) / 30);
  bool has_taken_seat = false;
  for (const schedule::Share& share : schedule::plan_lanes(snapshot, exchange_.solver())) {
    const auto& current = lanes_[share.need].current();
    const Neighbor& supplier = *neighbors[share.supplier];
    // The solver knows nothing of the limit on suppliers.
    if (most_suppliers_ < wire::kLanes && !has_seat_for(now, supplier, share.need, true)) continue;
    if (current && current->supplier == supplier.id) continue;
    // Nor that a seat is paid for once. So a leaf takes one new parent at a time, which the next plan
    // prefers.
    const bool takes_seat = disturbance(supplier, share.need) > 0ms && !is_parent(supplier) &&
                            lanes_in_window(supplier, store_) > 1;
    if (!takes_seat || !std::exchange(has_taken_seat, true)) order(now, supplier, share.need, situation);
  }
  return true;
}

void Lanes::add_orders(NeighborId to, wire::Status& status) const {
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) lanes_[lane].add_order(to, bid(lane), status);
  for (wire::StandingOrder& order : status.orders) order.lean = wire::contains(lean(), order.lane);
}

wire::LaneSet Lanes::lean() const { return exchange_.uplink().metered() ? (1 << wire::kLanes) - 1 : 0; }

bool Lanes::urgent(Instant now, wire::Lane lane) const {
  if (!wants(lane)) return false;
  const Subscription& mine = lanes_[lane];
  return !mine.current() || mine.current()->standing == Standing::kEvicted ||
         mine.state() == State::kSilent || mine.falling_back(now) ||
         (mine.state() == State::kCutOff &&
          mine.in_state_for(now) > kStrandedWait + neighbors_.live_age() - tuning::kLiveAge);
}

bool Lanes::any_urgent(Instant now) const {
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    if (!lanes_[lane].changing() && urgent(now, lane)) return true;
  }
  return false;
}

bool Lanes::falls_back_on(Instant now, PeerId peer) const {
  return std::ranges::any_of(lanes_, [&](const Subscription& lane) { return lane.fallback(now) == peer; });
}

Duration Lanes::margin(wire::Lane lane) const {
  const Duration calm = slack_ * kCalmPercent / 100;
  return lane == home() && bidder_.receivers(lane) >= 4 ? kRelayMargin + calm / 3 : kSwitchMargin + calm;
}

Duration Lanes::cost(Instant now, wire::Lane lane) const {
  const auto& current = lanes_[lane].current();
  const Neighbor* supplier = current ? neighbors_.find(current->supplier) : nullptr;
  if (supplier == nullptr || urgent(now, lane)) return kMaxDelay;
  const Duration offered = supplier->offer.lanes[lane].age.value_or(0ms) + supplier->path.one_way();
  const Duration age = std::max(lanes_[lane].age(now), offered) + wait_for_window(*supplier, lane) +
                       neighbors_.lan().toll(*supplier) + (current->yields ? yield_toll() : 0ms);
  if (neighbors_.is_backup_edge(supplier->peer)) return age + 2 * edge_toll(0, slack_);
  if (current->standing != Standing::kCrowded) return age;
  return age +
         (neighbors_.is_edge(supplier->peer) ? edge_toll(bidder_.receivers(lane), slack_) : kCrowdedPenalty);
}

// Any other supplier is better than a path that others need, even the edge. But none is worse.
Duration Lanes::yield_toll() const { return 2 * edge_toll(0, slack_); }

Duration Lanes::sharing_penalty(const Neighbor& neighbor) const {
  if (slack_ > 0ms) return tuning::kSharingPenalty / 2;  // See lanes_in_window().
  return neighbor.sharing_penalty(store_.stream_rate() * (1.0 / wire::kLanes));
}

// Of several lanes on a windowed link, all but the first are worth moving before a keyframe shows it.
Duration Lanes::wait_for_window(const Neighbor& supplier, wire::Lane lane) const {
  const auto from_it = [&](const Subscription& other) { return other.uses(supplier.id); };
  const bool shared = supplier.windowed && std::any_of(lanes_.begin(), lanes_.begin() + lane, from_it);
  return shared ? sharing_penalty(supplier) : 0ms;
}

bool Lanes::is_parent(const Neighbor& neighbor) const {
  return std::ranges::any_of(lanes_, [&](const Subscription& lane) { return lane.uses(neighbor.id); });
}

// A viewer that waits takes a lane only to pass it on to more than one.
bool Lanes::wants(wire::Lane lane) const {
  if (!wire::contains(wanted_, lane)) return false;
  return !waiting_ || bidder_.receivers(lane) > 1 ||
         (lane == home() && exchange_.supplier().bookable_lanes() >= 2);
}

bool Lanes::movable(Instant now, wire::Lane lane) const {
  if (lanes_[lane].changing() || !wants(lane)) return false;
  // If the origin is down, others still offer the lane for a moment. A root that went to one of them would
  // not come back.
  const Subscription& mine = lanes_[lane];
  if (mine.from_origin() && mine.state() == State::kSilent && mine.in_state_for(now) < kOriginPatience)
    return false;
  if (urgent(now, lane)) return true;
  // When a lane breaks, one host below the break finds a new supplier, and mends it for all below itself. If
  // they all moved too, they would tear the tree apart, and take the places that it needs.
  if (mine.state() != State::kFlowing || mine.paused(now) || !store_.flowing(now)) return false;
  // A queue on the path of all lanes looks like our own line's. But for that, no lane is asked to yield.
  if (neighbors_.full() && !neighbors_.lan().is_crowded() && !mine.current()->yields) return false;
  // A move costs statuses and repairs. Where those eat the upload, each makes other lanes late, which move
  // too.
  if (exchange_.hushed() && !must_move(now, mine, neighbors_)) return false;
  return mine.age(now) > mine.usual_age() || moved_until_ < now + wire::kLanes * kMovePeriod;
}

// Whether the lane came from an edge that has just fallen silent, and others hang on us. All offers in the
// shard go back to that edge, and are stale until the break has reached their makers.
bool Lanes::is_orphan(Instant now, wire::Lane lane) const {
  const Subscription& mine = lanes_[lane];
  const Neighbor* edge = neighbors_.edge();
  return edge != nullptr && mine.current() && mine.current()->supplier == edge->id &&
         mine.state() == State::kSilent && mine.in_state_for(now) < tuning::kStillLive &&
         bidder_.receivers(lane) > 1;
}

Lanes::Needs Lanes::needs(Instant now) const {
  Needs needs;
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    if (movable(now, lane)) needs[lane] = {cost(now, lane), urgent(now, lane)};
  }
  return needs;
}

std::optional<Duration> Lanes::offered_age(Instant now, const Neighbor& neighbor, wire::Lane lane,
                                           bool pressed) const {
  const auto& offer = neighbor.offer.lanes[lane];
  if (!offer.age || !neighbors_.lan().may_order(neighbor, lane, now - content_[lane])) return std::nullopt;
  // A backup that lends no more still takes a relay's order.
  if (is_orphan(now, lane))
    return neighbors_.is_edge(neighbor.peer) ? std::optional{*offer.age + neighbor.path.one_way()}
                                             : std::nullopt;
  // The edge is always there, and is the last choice, unless it would make us a root.
  if (neighbors_.is_edge(neighbor.peer) && neighbor.offer.urgent_room > 0) {
    const bool root = lane == home() && bid(lane) >= tuning::kRelayBid && offer.affordable(bid(lane));
    return *offer.age + neighbor.path.one_way() + (root ? 0ms : edge_toll(bidder_.receivers(lane), slack_));
  }
  // It has kept a place for us, which it offers to nobody.
  if (lanes_[lane].falling_back(now) && lanes_[lane].fallback(now) == neighbor.peer) return 0ms;
  // A newcomer gives before it takes: it competes only for the lane that it will pass on. A crowd that fought
  // for all six would displace each other in chains, and starve the very relays that make room for it.
  if (newcomer_ && lane != home() && neighbor.offer.room == 0) return std::nullopt;
  const Duration age = *offer.age + neighbor.path.one_way() + neighbor.path.penalty();
  if (offer.affordable(bid(lane))) return age;
  if (pressed && neighbor.offer.urgent_room > 0) return age + kCrowdedPenalty / 2;
  // It displaces a weaker viewer only after a search for room has failed.
  if (now - content_[lane] > kStrandedWait && offer.affordable(urgent_bid(bid(lane))))
    return age + kCrowdedPenalty;
  return std::nullopt;
}

// What an order costs others: a seat, of which strong uplinks run out first, and the place of whoever is
// displaced. A leaf that has time pays for each with as much as a move must gain. A relay's delay is many's.
Duration Lanes::disturbance(const Neighbor& neighbor, wire::Lane lane) const {
  if (bid(lane) >= tuning::kRelayBid || neighbors_.is_edge(neighbor.peer)) return 0ms;
  const bool displaces = neighbor.offer.lanes[lane].price > 0 && neighbor.offer.urgent_room == 0;
  const Duration price = slack_ * kCalmPercent / 100;
  // A seat that brings fewer lanes than it could leaves the others to a further seat.
  const int most = std::min(lanes_in_window(neighbor, store_), wire::kLanes / 2);
  const Duration seat = price + price / std::clamp<int>(neighbor.offer.room, 1, most) - price / most;
  return (displaces ? price : 0ms) + (is_parent(neighbor) ? 0ms : seat);
}

// Those that this neighbor supplies, and that cannot move now.
int Lanes::fixed_lanes(const Neighbor& neighbor, const Needs& needs) const {
  int fixed = 0;
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    if (!needs[lane] && lanes_[lane].uses(neighbor.id)) ++fixed;
  }
  return fixed;
}

bool Lanes::has_seat_for(Instant now, const Neighbor& neighbor, wire::Lane lane, bool pressed) const {
  if (!neighbors_.seats().available(now, neighbor.id, pressed ? broken_lane_ : SeatUse::kLane)) return false;
  if (most_suppliers_ == wire::kLanes) return true;
  wire::Few<NeighborId, wire::kLanes> others;
  for (const Subscription& other : lanes_) {
    const auto& placed = other.changing() ? other.next() : other.current();
    if (&other != &lanes_[lane] && placed && std::ranges::count(others, placed->supplier) == 0)
      others.push_back(placed->supplier);
  }
  return std::ssize(others) < most_suppliers_ || std::ranges::count(others, neighbor.id) > 0;
}

// Whether any of the neighbor's options is better than what we have.
bool Lanes::add_options(Instant now, const Neighbor& neighbor, const Needs& needs,
                        schedule::LaneSnapshot& snapshot) const {
  const int index = static_cast<int>(snapshot.neighbors.size());
  int& room =
      snapshot.neighbors.emplace_back(schedule::LaneSnapshot::Neighbor{0, sharing_penalty(neighbor)}).room;
  const bool alive = neighbors_.takes_orders(now, neighbor);
  const Duration sharing = sharing_penalty(neighbor) * fixed_lanes(neighbor, needs);

  bool promising = false;
  int added_room = 0;
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    if (!needs[lane]) continue;
    const auto [to_beat, pressed] = *needs[lane];
    if (const auto& current = lanes_[lane].current(); current && current->supplier == neighbor.id) {
      snapshot.options.push_back({lane, index, to_beat + sharing});
      ++room;
    } else if (auto age = alive ? offered_age(now, neighbor, lane, pressed) : std::nullopt) {
      *age += neighbors_.lan().toll(neighbor, lane);
      if (now - yielded_[neighbor].value_or(kLongAgo) < kYieldMemory) *age += yield_toll();
      if (*age + margin(lane) >= to_beat + tuning::kSharingPenalty) continue;
      if (!has_seat_for(now, neighbor, lane, pressed)) continue;
      const Duration cost = *age + margin(lane) + sharing + disturbance(neighbor, lane);
      snapshot.options.push_back({lane, index, cost});
      added_room = std::max({added_room, 1,
                             int{pressed || neighbors_.is_edge(neighbor.peer) ? neighbor.offer.urgent_room
                                                                              : neighbor.offer.room}});
      promising = promising || cost < to_beat;
    }
  }
  // Its offer knows nothing of the orders that are still on their way.
  const auto unanswered = [&](const Subscription& lane) { return lane.awaits(neighbor.id); };
  added_room -= static_cast<int>(std::ranges::count_if(lanes_, unanswered));
  if (slack_ > 0ms)
    added_room =
        std::min(added_room, lanes_in_window(neighbor, store_) - fixed_lanes(neighbor, needs) - room);
  room += std::max(added_room, 0);
  return promising && room > 0;
}

Feed Lanes::feed(Instant now, wire::Lane lane, const Situation& situation) const {
  const auto& current = lanes_[lane].current();
  Feed feed{.path = current ? current->path : wire::Path{}};
  feed.path.push_back(path_tag(neighbors_.self()));
  if (!current || lanes_[lane].state() == State::kCutOff || lanes_[lane].paused(now) ||
      lanes_[lane].age(now) >= neighbors_.live_age())
    return feed;
  // A keyframe that waits for windows makes a gap too. If that withdrew the offer, it would do so for all
  // below, just when they look for lanes and repairs.
  const bool flows = store_.flowing(now - neighbors_.slack() * kGapPercent / 100);
  // A standby takes orders while it mends the break, so that all is in place when the packets come.
  if (situation.duty == lane || (lanes_[lane].state() == State::kFlowing && flows))
    feed.age = lanes_[lane].age(now);
  return feed;
}

void Lanes::order(Instant now, const Neighbor& supplier, wire::Lane lane, const Situation& situation) {
  if (!neighbors_.take_seat(now, supplier, SeatUse::kBrokenLane)) return;
  const wire::StandingOrder order{
      .lane = lane,
      .bid = bid(lane),
      .urgent = urgent(now, lane) || neighbors_.is_edge(supplier.peer),
      .sealed = now < sealed_until_[lane],
      .from = start_point(now, neighbors_, store_, supplier, lane, lanes_[lane], situation)};
  const Duration promised = *supplier.offer.lanes[lane].age + supplier.path.one_way();
  MIXCAST_TRACE("lane.ordered", {"lane", lane}, {"peer", supplier.peer}, {"urgent", order.urgent},
                {"bid", order.bid}, {"from", order.from}, {"promised_ms", promised},
                {"age_ms", lanes_[lane].age(now)}, {"rung", neighbors_.rung()},
                {"edge", neighbors_.is_edge(supplier.peer)}, {"cause", cause_of_move(lanes_[lane])});
  if (!urgent(now, lane)) moved_until_ = std::max(moved_until_, now) + kMovePeriod;
  lanes_[lane].place(now, supplier, order, promised, neighbors_);
}

// Behind a full downlink, a hole is filled only by what the lanes leave free: at 1.4 times the stream, a
// second of it takes four. So lanes that nobody takes from us pause, and their share is fetched oldest first.
void Lanes::make_room(Instant now, Duration arrears) {
  const auto held = store_.from(0);
  if (held.empty() || arrears < kPause / 2 || !is_on(Rule::kPausing)) return;
  int left = arrears > kPause ? wire::kLanes : kFewPaused;
  for (wire::Lane lane = 0; lane < wire::kLanes && left > 0; ++lane) {
    if (bidder_.receivers(lane) > 0 || urgent(now, lane) || lanes_[lane].changing()) continue;
    --left;
    if (lanes_[lane].paused(now + kPause / 2)) continue;
    const SegmentId resumed = held.back().id + store_.segments_in(now + kPause - held.back().segment->born());
    // The last number that we hold may be made up.
    const SegmentId latest = store_.holdings().newest + store_.segments_in(kMaxDelay);
    lanes_[lane].pause(now, std::min(resumed, latest), now + kPause, neighbors_);
  }
}

// A lane is sealed for as long as we, or anyone who gets it from us, want it so.
void Lanes::keep_sealing(Instant now, wire::Lane lane, bool wanted) {
  if (wanted) sealed_until_[lane] = now + 10s;
  const bool sealed = now < sealed_until_[lane];
  const auto& current = lanes_[lane].current();
  if (!current || current->order.sealed == sealed) return;
  const SegmentId from = lanes_[lane].last_segment() != 0 ? lanes_[lane].last_segment() : current->order.from;
  lanes_[lane].renew(now, believed(from), sealed, neighbors_);
}

// Any number beyond the newest that is verified may be made up.
SegmentId Lanes::believed(SegmentId from) const { return std::min(from, store_.holdings().newest + 1); }

// An order that begins at a made-up number owes nothing, so it would never be found late. Whatever misled us,
// a segment that is verified after the order was placed shows it.
void Lanes::recall_from_future(Instant now, wire::Lane lane) {
  const auto& current = lanes_[lane].current();
  const HeldSegment* newest = store_.find(store_.holdings().newest);
  if (!current || newest == nullptr || newest->born() <= current->placed) return;
  if (current->order.from - newest->header().id > store_.segments_in(kFurthestStart))
    lanes_[lane].renew(now, believed(current->order.from), current->order.sealed, neighbors_);
}

}  // namespace mixcast
