#include "mesh/lanes.h"

#include "mesh/tuning.h"

namespace mixcast {
namespace {

using wire::Standing;

constexpr Duration kPlanPeriod = 100ms;
constexpr Duration kHopeless = 900ms;
// Nobody has wanted our home lane for this long, so another needs us more.
constexpr Duration kUnwanted = 6s;

bool affordable(const wire::Offer::LaneOffer& offer, wire::Bid bid) {
  return bid >= offer.price && offer.price < UINT8_MAX;
}

// How far back a new standing order may begin. Its backlog travels on down the lane, where it makes others
// late and move in turn, so a long delay must not lengthen it. What is older is left to repair.
Duration longest_backlog(const Lanes::Context& context) {
  return std::max<Duration>(std::min(context.delay, kDefaultDelay) - 400ms, 400ms);
}

// How old a keyframe a joiner takes. An older one starts the picture sooner, but is fetched as a backlog.
Duration keyframe_lookback(const Lanes::Context& context) {
  // One that is back from a fault is owed all that was born since, so it takes any keyframe that can still
  // play.
  if (context.interrupted) return context.delay - 400ms;
  // With a long delay, it makes do with a slower start: long backlogs for a whole crowd would swamp the mesh.
  const Duration head_start = std::min(context.delay, kDefaultDelay) - tuning::kQuickStart;
  return head_start + std::min(context.waited, tuning::kJoinLookback);
}

// Those who play come first. But when upload is short, a joiner that is kept waiting bids more and more, so
// that everyone gets a turn.
double seniority(const Lanes::Context& context) {
  if (context.playing) return tuning::kPlayingBid;
  // Waiting out a long delay is no hardship. And if a whole crowd bid without limit, no lane would have a
  // top.
  const Duration excess =
      context.waited - tuning::kLongWait - std::max<Duration>(context.delay - kDefaultDelay, 0ms);
  return std::clamp(25 * to_seconds(excess), 0.0, 2.5 * tuning::kPlayingBid);
}

}  // namespace

SegmentId join_point(const Neighbor& neighbor, const Store& store, const Lanes::Context& context) {
  const wire::Holdings& held = neighbor.holdings;
  if (held.newest == 0) return 0;

  const Duration lookback = keyframe_lookback(context) - neighbor.offer.decode_age;
  const bool from_keyframe = !context.playing && held.since_keyframe <= store.segments_in(lookback);
  const SegmentId start = from_keyframe ? held.newest - held.since_keyframe : held.newest + 1;
  if (store.last_verified() == kLongAgo) return start;
  // One that has had the stream may still play what it holds, and must go on from there without a gap.
  const Duration missed = std::min(context.missed, longest_backlog(context)) - neighbor.offer.decode_age;
  const SegmentId resume = held.newest - store.segments_in(missed);
  return from_keyframe ? std::min(start, resume) : resume;
}

Lanes::Lanes(Exchange& exchange, Random& random)
    : exchange_(exchange), home_(static_cast<wire::Lane>(random.below(wire::kLanes))) {
  sealed_until_.fill(kLongAgo);
}

void Lanes::handle_status(Instant now, Neighbor& from, const wire::Status& status) {
  for (const wire::Grant& grant : status.grants)
    lanes_[grant.lane].handle_grant(now, from, grant, exchange_.neighbors);
}

void Lanes::note_segment(const HeldSegment& segment) {
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    const bool coming = segment.header().id > lanes_[lane].last_segment();
    if (coming && segment.owed(lane) > 0) lanes_[lane].note_owed(segment.born());
  }
}

void Lanes::note_packet(Instant now, NeighborId from, wire::Lane lane, const HeldSegment& segment) {
  lanes_[lane].note_packet(now, from, segment);
}

void Lanes::start_over(Instant now) {
  const auto held = exchange_.store.from(0);
  const auto oldest = std::ranges::find_if(held, [&](const Store::Entry& entry) {
    return !entry.segment->body() && now - entry.segment->born() < 1s;
  });
  const SegmentId from = oldest != held.end() ? oldest->id : exchange_.store.holdings().newest + 1;
  for (Subscription& lane : lanes_) lane.renew(now, from, true, exchange_.neighbors);
}

void Lanes::tick(Instant now, const Context& context) {
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    lanes_[lane].tick(now, exchange_.neighbors, exchange_.store);
    const Supplier::Load load = exchange_.supplier.load(lane);
    receivers_[lane] = load.receivers;
    keep_sealing(now, lane, context.wary || load.sealed);
    exchange_.supplier.set_feed(lane, feed(now, lane, context));
  }
  choose_home(now, context);
  exchange_.supplier.set_standing_by(context.duty && !urgent(now, *context.duty));
  if (exchange_.supplier.is_relay()) return bids_.fill(wire::kHighestBid);

  // Beyond the hosts that a viewer may serve, more upload only makes it a little quicker.
  // Until the uplink is measured, which takes a supplier, it passes for an ordinary one.
  const bool unmeasured = exchange_.uplink.capacity() == Rate{} && exchange_.uplink.worth_probing();
  const double bookable = unmeasured ? tuning::kGuessedLanes : exchange_.supplier.bookable_lanes();

  const double fan_out = std::min<double>(bookable, tuning::kUrgentReceivers);

  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    const double worth =
        exchange_.supplier.at_home_in(lane) ? 10 * fan_out + std::min(bookable - fan_out, 20.0) : 0;
    const double bid = seniority(context) + std::max(worth, 10.0 * receivers_[lane]);
    // One that is leaving makes way, so that its receivers can take its place before it goes.
    bids_[lane] =
        exchange_.supplier.retired() ? 0 : static_cast<wire::Bid>(std::min<double>(bid, wire::kHighestBid));
  }
}

bool Lanes::plan(Instant now, const Context& context) {
  if (now < next_plan_ && !any_urgent(now)) return false;
  next_plan_ = now + kPlanPeriod;

  const auto& neighbors = exchange_.neighbors.all();
  thread_local schedule::LaneSnapshot snapshot;
  snapshot.options.clear();
  snapshot.neighbors.clear();
  const Needs needs = this->needs(now);
  bool promising = false;
  for (const Neighbor* neighbor : neighbors)
    promising = add_options(now, *neighbor, needs, snapshot) || promising;
  if (!promising) return false;

  snapshot.weights.clear();
  for (const wire::Bid bid : bids_)
    snapshot.weights.push_back(1 + std::max(bid - tuning::kPlayingBid, 0) / 30);
  snapshot.sharing_penalty = tuning::kSharingPenalty;
  for (const schedule::Share& share : schedule::plan_lanes(snapshot)) {
    const auto& current = lanes_[share.need].current();
    Neighbor& supplier = *neighbors[share.supplier];
    if (!current || current->supplier != supplier.id) order(now, supplier, share.need, context);
  }
  return true;
}

void Lanes::add_orders(NeighborId to, wire::Status& status) const {
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) lanes_[lane].add_order(to, bids_[lane], status);
}

bool Lanes::urgent(Instant now, wire::Lane lane) const {
  const auto& current = lanes_[lane].current();
  // A leaf can live on repairs for a moment, and so leaves the free places to those on whom others depend.
  const auto silent = lanes_[lane].silent_for(now);
  if (silent && (receivers_[lane] > 0 || lanes_[lane].fallback(now) || *silent > tuning::kLeafPatience))
    return true;
  return !current || current->standing == Standing::kEvicted ||
         lanes_[lane].cut_off_for(now) > tuning::kStrandedWait ||
         (lanes_[lane].age(now) > kHopeless && exchange_.store.flowing(now));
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
  return lane == home_ && receivers_[lane] >= 4 ? tuning::kRelayMargin : tuning::kSwitchMargin;
}

Duration Lanes::cost(Instant now, wire::Lane lane) const {
  const auto& current = lanes_[lane].current();
  const Neighbor* supplier = current ? exchange_.neighbors.find(current->supplier) : nullptr;
  if (supplier == nullptr || urgent(now, lane)) return kMaxDelay;
  const Duration offered = supplier->offer.lanes[lane].age.value_or(0ms) + supplier->one_way();
  const Duration age = std::max(lanes_[lane].age(now), offered);
  return current->standing == Standing::kCrowded ? age + tuning::kCrowdedPenalty : age;
}

bool Lanes::movable(Instant now, wire::Lane lane) const {
  if (lanes_[lane].changing()) return false;
  if (urgent(now, lane)) return true;
  // When a lane breaks, one host below the break finds a new supplier, and mends it for all below itself. If
  // they all moved too, they would tear the tree apart, and take the places that it needs.
  if (lanes_[lane].cut_off() || lanes_[lane].silent_for(now) || !exchange_.store.flowing(now)) return false;
  if (lanes_[lane].age(now) > lanes_[lane].usual_age()) return true;
  return !exchange_.neighbors.shaken() && moved_until_ < now + wire::kLanes * tuning::kMovePeriod &&
         now - lanes_[lane].changed() > tuning::kSwitchRest;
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
  if (!offer.age) return std::nullopt;
  // It has kept a place for us, which it offers to nobody.
  if (pressed && lanes_[lane].fallback(now) == neighbor.peer) return 0ms;
  const Duration age = *offer.age + neighbor.one_way() + neighbor.doubt;
  if (affordable(offer, bids_[lane])) return age;
  if (pressed && neighbor.offer.urgent_room > 0) return age + tuning::kCrowdedPenalty / 2;
  return std::nullopt;
}

// Those that this neighbor supplies, and that cannot move now.
int Lanes::fixed_lanes(const Neighbor& neighbor, const Needs& needs) const {
  int fixed = 0;
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    if (!needs[lane] && lanes_[lane].uses(neighbor.id)) ++fixed;
  }
  return fixed;
}

// Whether any of the neighbor's options is better than what we have.
bool Lanes::add_options(Instant now, const Neighbor& neighbor, const Needs& needs,
                        schedule::LaneSnapshot& snapshot) const {
  const int index = static_cast<int>(snapshot.neighbors.size());
  int& room = snapshot.neighbors.emplace_back().room;
  const bool alive = neighbor.takes_orders(now);
  const Duration sharing = tuning::kSharingPenalty * fixed_lanes(neighbor, needs);

  bool promising = false;
  int added_room = 0;
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    if (!needs[lane]) continue;
    const auto [to_beat, pressed] = *needs[lane];
    if (const auto& current = lanes_[lane].current(); current && current->supplier == neighbor.id) {
      snapshot.options.push_back({lane, index, to_beat + sharing});
      ++room;
    } else if (const auto age = alive ? offered_age(now, neighbor, lane, pressed) : std::nullopt) {
      if (*age + margin(lane) >= to_beat + tuning::kSharingPenalty) continue;
      if (!neighbor.seated(now) && exchange_.neighbors.free_seats(now) < (pressed ? 1 : 2)) continue;
      snapshot.options.push_back({lane, index, *age + margin(lane) + sharing});
      added_room = std::max({added_room, 1, int{pressed ? neighbor.offer.urgent_room : neighbor.offer.room}});
      promising = promising || *age + margin(lane) + sharing < to_beat;
    }
  }
  room += added_room;
  return promising;
}

SegmentId Lanes::first_segment(Instant now, const Neighbor& supplier, wire::Lane lane,
                               const Context& context) {
  const Store& store = exchange_.store;
  const auto held = store.from(0);
  const auto& current = lanes_[lane].current();
  if (const Neighbor* old = current ? exchange_.neighbors.find(current->supplier) : nullptr;
      old != nullptr && !lanes_[lane].silent_for(now) && lanes_[lane].age(now) == lanes_[lane].usual_age() &&
      lanes_[lane].last_segment() != 0) {
    // A segment that the lane has left behind may be stuck everywhere below us, too.
    const auto owed = first_owed(now, lane, context);
    if (owed && now - store.find(*owed)->born() > lanes_[lane].usual_age() + tuning::kSpeculation)
      return *owed;
    // Far enough ahead for the grant to come back, and for the old supplier to hear of it.
    return lanes_[lane].last_segment() + 2 + store.segments_in(supplier.round_trip + old->round_trip + 20ms);
  }
  if (now < start_until_ && lanes_[lane].last_segment() < start_) return start_;
  if (const auto owed = first_owed(now, lane, context)) return *owed;
  if (!held.empty() && now - held.back().segment->born() < 700ms) return held.back().id + 1;
  start_ = std::max<SegmentId>(join_point(supplier, store, context), 0);
  if (start_ != 0) start_until_ = now + tuning::kStartHold;
  return start_;
}

// The oldest segment that is still worth having, and short of this lane's packets.
std::optional<SegmentId> Lanes::first_owed(Instant now, wire::Lane lane, const Context& context) const {
  bool begun = context.playing || exchange_.store.last_verified() != kLongAgo;
  for (const auto& [id, segment] : exchange_.store.from(0)) {
    // A joiner has no use for what comes before a keyframe, and little for an old keyframe.
    const Duration age = now - segment->born();
    const bool recent = begun ? age < longest_backlog(context)
                              : segment->header().keyframe && age < keyframe_lookback(context);
    begun = begun || recent;
    if (recent && !segment->body() && segment->owed(lane) > 0 && !segment->in_repair(now)) return id;
  }
  return std::nullopt;
}

Feed Lanes::feed(Instant now, wire::Lane lane, const Context& context) const {
  const auto& current = lanes_[lane].current();
  Feed feed{.path = current ? current->path : wire::Path{}};
  feed.path.push_back(path_tag(exchange_.neighbors.self()));
  if (!current || lanes_[lane].cut_off() || lanes_[lane].age(now) >= kHopeless) return feed;
  // A standby takes orders while it mends the break, so that all is in place when the packets come.
  if (context.duty == lane || (!lanes_[lane].silent_for(now) && exchange_.store.flowing(now)))
    feed.age = lanes_[lane].age(now);
  return feed;
}

void Lanes::order(Instant now, Neighbor& supplier, wire::Lane lane, const Context& context) {
  if (!supplier.seated(now) && exchange_.neighbors.free_seats(now) < 1) return;
  const wire::StandingOrder order{.lane = lane,
                                  .bid = bids_[lane],
                                  .urgent = urgent(now, lane),
                                  .sealed = now < sealed_until_[lane],
                                  .from = first_segment(now, supplier, lane, context)};
  const Duration promised = *supplier.offer.lanes[lane].age + supplier.one_way();
  if (!order.urgent) moved_until_ = std::max(moved_until_, now) + tuning::kMovePeriod;
  lanes_[lane].place(now, supplier, order, promised, exchange_.neighbors);
}

void Lanes::choose_home(Instant now, const Context& context) {
  if (receivers_[home_] > 0 || home_served_ == kNever) home_served_ = now;
  const auto busiest = static_cast<wire::Lane>(std::ranges::max_element(receivers_) - receivers_.begin());
  if (context.duty) {
    home_ = *context.duty;
    home_served_ = now;
  } else if (receivers_[busiest] > receivers_[home_] + 2) {
    home_ = busiest;
  } else if (now - home_served_ > kUnwanted) {
    // The lane that reaches us last is the one that is short of upload around here.
    for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
      if (cost(now, lane) > cost(now, home_)) home_ = lane;
    }
    home_served_ = now;
  }
  exchange_.supplier.set_home(home_);
}

// A lane is sealed for as long as we, or anyone who gets it from us, want it so.
void Lanes::keep_sealing(Instant now, wire::Lane lane, bool wanted) {
  if (wanted) sealed_until_[lane] = now + 10s;
  const bool sealed = now < sealed_until_[lane];
  const auto& current = lanes_[lane].current();
  if (!current || current->order.sealed == sealed) return;
  const SegmentId from = lanes_[lane].last_segment() != 0 ? lanes_[lane].last_segment() : current->order.from;
  lanes_[lane].renew(now, from, sealed, exchange_.neighbors);
}

}  // namespace mixcast
