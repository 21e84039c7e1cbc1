#include "protocol/mesh/supply/supplier.h"

namespace mixcast {
namespace {

// Control traffic that goes on for about this long is no burst any more. In a shortage it never ends.
constexpr Duration kLasting = 10s;
// Added to an offer at full load: a keyframe queues for longer there.
constexpr Duration kLoadPenalty = 26ms;
// Of the uplink, for telling all neighbors that a lane has come on offer.
constexpr double kNewsShare = 0.04;
constexpr int kStatusBytes = 100;
constexpr std::size_t kTopHops = 2;

// A captive viewer has few others to turn to, so it may have the last seat.
SeatUse seat_use(const Neighbor& receiver) {
  return receiver.offer.captive ? SeatUse::kBrokenLane : SeatUse::kLane;
}

}  // namespace

Supplier::Supplier(Neighborhood& neighbors, const Store& store, const Credits& credits, Policy& policy)
    : neighbors_(neighbors),
      store_(store),
      credits_(credits),
      policy_(policy),
      auctions_(policy.terms.auctions,
                {neighbors, credits, policy.terms.cadence, policy.terms.reserve_price}),
      refusals_(neighbors.max_links()) {}

void Supplier::set_feed(wire::Lane lane, const Feed& feed) {
  if (feed.age.has_value() != feeds_[lane].age.has_value()) {
    news_ = news_ || feed.age;
    for (const Auction::Place& place : auction(lane).places()) {
      const Neighbor* receiver = place.order.lane == lane ? neighbors_.find(place.neighbor) : nullptr;
      if (receiver != nullptr) neighbors_.send_status(*receiver);
    }
  }
  feeds_[lane] = feed;
}

void Supplier::tick(Instant now, Rate capacity, Rate control) {
  capacity_ = capacity;
  control_ = control;
  const Duration step = std::min(now - std::exchange(ticked_, now), 2 * tuning::kTick);
  const double weight = to_seconds(step) / to_seconds(kLasting);
  lasting_control_ = Rate::kbps(lasting_control_.to_kbps() * (1 - weight) + control.to_kbps() * weight);
  sealing_ = std::ranges::any_of(auction(0).places(), [](const auto& place) { return place.order.sealed; });
  sole_supplier_ = std::ranges::count(neighbors_.all(), kAllLanes, &Neighbor::served_lanes) > 0;
  policy_.tick(auctions_);
  set_room(now);
  for (Auction& each : auctions_) each.settle(now);
  if (news_ && now >= next_news_ && free_places() > 0) spread_news(now);
}

wire::Orders Supplier::handle_orders(Instant now, const Neighbor& from, const wire::Orders& orders) {
  wire::Orders admitted;
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    const auto order = std::ranges::find(orders, lane, &wire::StandingOrder::lane);
    const Auction::Place* place = auction(lane).find(from, lane);
    if (place != nullptr && order != orders.end() && order->serial == place->order.serial) {
      auction_for(lane).update(from, *order, handicap(from, lane));
      continue;
    }
    // A renewed order keeps its place.
    const bool holds_place = place != nullptr && place->standing != wire::Standing::kEvicted;
    if (place != nullptr) auction_for(lane).remove(from, lane);
    if (order == orders.end()) continue;
    if (holds_place || wins_place(now, from, *order)) {
      admit(now, from, *order);
      admitted.push_back(*order);
    } else {
      refuse(from, *order);
    }
  }
  return admitted;
}

void Supplier::describe(Instant now, const Neighbor& to, wire::Status& status) {
  status.offer = offer(now, to);
  neighbors_.lan().describe(to, status.offer);
  int fitting = lanes_on_path(to);
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    if (const Auction::Place* place = auction(lane).find(to, lane)) {
      status.grants.push_back({lane, place->order.serial, place->standing, feeds_[lane].path, --fitting < 0});
    } else if (const auto serial = std::as_const(refusals_)[to][lane]) {
      status.grants.push_back({lane, *serial, wire::Standing::kRefused});
      refusals_[to][lane].reset();
    }
  }
}

wire::LaneSet Supplier::lanes_of(const Neighbor& receiver) const {
  wire::LaneSet lanes = 0;
  for (const Auction& each : auctions_) lanes |= each.lanes_of(receiver);
  return lanes;
}

int Supplier::receivers(wire::Lane lane) const {
  return static_cast<int>(
      std::ranges::count_if(auction(lane).places(), [&](const auto& place) { return place.stays_in(lane); }));
}

bool Supplier::wanted_sealed(wire::Lane lane) const {
  return sealing_ && std::ranges::any_of(auction(lane).places(), [&](const auto& place) {
           return place.stays_in(lane) && place.order.sealed;
         });
}

double Supplier::lanes_beside(Rate control) const {
  const Rate stream = store_.stream_rate() > Rate{} ? store_.stream_rate() : policy_.expected_rate();
  if (stream == Rate{}) return 0;
  const double usable = (capacity_.to_kbps() - control.to_kbps()) / (sealing_ ? kSealCost : 1);
  return std::clamp(usable / lane_rate(std::max(stream, Rate::kbps(100)), store_.interval()).to_kbps(), 0.0,
                    1e5);
}

int Supplier::free_places() const {
  int places = 0;
  for (const Auction& each : auctions_) places += each.free_places();
  return places;
}

int Supplier::booked() const {
  std::size_t places = 0;
  for (const Auction& each : auctions_) places += each.places().size();
  return static_cast<int>(places);
}

bool Supplier::shuts_out(const Neighbor& neighbor) const {
  if (!sole_supplier_ || neighbor.offer.plays) return false;
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    const bool has_lane = wire::contains(lanes_of(neighbor), lane) || neighbor.offer.lanes[lane].age;
    if (!has_lane && auction(lane).urgent_room(neighbor) == 0) return true;
  }
  return false;
}

int Supplier::lanes_on_path(const Neighbor& neighbor) const {
  // One that is being greeted has no link yet.
  const auto limit = neighbor.path.echo() ? neighbors_.guards().of(neighbor.id.link).limit() : std::nullopt;
  // An edge or a named relay would make thousands hang on a fan's line.
  if (!limit || credits_[neighbor].appointed) return wire::kLanes;
  const double lanes = limit->to_kbps() / lane_rate(store_.stream_rate(), store_.interval()).to_kbps();
  return static_cast<int>(std::min<double>(lanes, wire::kLanes));
}

bool Supplier::can_supply(const Neighbor& neighbor, wire::Lane lane) const {
  const Feed& feed = feeds_[lane];
  // Whoever passes the lane on toward us must not get it back. An edge never orders from us, and needs our
  // offer to give leads.
  return feed.age && credits_[neighbor].allows(lane, lanes_of(neighbor)) &&
         feed.path.size() < feed.path.capacity() &&
         (!is_upstream(feed.path, neighbor.peer) || neighbors_.is_edge(neighbor.peer));
}

wire::Offer Supplier::offer(Instant now, const Neighbor& to) const {
  wire::Offer offer{
      .stream_rate = store_.stream_rate(), .interval = store_.interval(), .decode_age = store_.decode_age()};
  if (capacity_ == Rate{}) return offer;
  offer.packet_time = std::max<Duration>(capacity_.time_for(kPacketBytes), 1us);  // Zero means no uplink.
  const double load = std::min((booked() + 1) / std::max(lanes(), 1.0), 1.0);
  const Duration forwarding = offer.packet_time + from_ms(to_ms(kLoadPenalty) * load);
  const bool open = policy_.offers_places() && neighbors_.seats().available(now, to.id, seat_use(to));

  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    if (!can_supply(to, lane)) continue;
    const wire::Bid price = auction(lane).price(to, handicap(to, lane));
    // A giver whose trial has run out still displaces viewers who take a whole stream and give nothing.
    const int highest = credits_[to].highest(lane);
    const int most = sole_supplier_ ? urgent_bid(highest) : highest;
    offer.lanes[lane] = {*feeds_[lane].age + forwarding,
                         open && price <= most ? price : wire::Bid{UINT8_MAX}};
  }
  if (!open) return offer;

  int room = 0;
  int urgent_room = 0;
  for (const Auction& each : auctions_) {
    room += each.normal_room(to);
    urgent_room += each.urgent_room(to);
  }
  const int allowed = std::max(credits_[to].most_lanes - std::popcount(lanes_of(to)), 0);
  offer.room = std::min(room, allowed);
  offer.urgent_room = std::min(policy_.offers_urgent_room(to) ? urgent_room : room, allowed);
  return offer;
}

void Supplier::spread_news(Instant now) {
  for (const Neighbor* neighbor : neighbors_.all()) neighbors_.send_status(*neighbor);
  news_ = false;
  next_news_ = now + (capacity_ * kNewsShare).time_for(neighbors_.size() * kStatusBytes);
}

bool Supplier::tops_slow_movers() const {
  const auto is_slow = [](const Neighbor* each) { return each->traits.far_end->connects; };
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    const Feed& feed = feeds_[lane];
    if (feed.age && !feed.path.empty() && feed.path.size() <= kTopHops && receivers(lane) > 2)
      return std::ranges::any_of(neighbors_.all(), is_slow);
  }
  return false;
}

// Those who must connect take seconds to leave a crowded host, and near a root, a whole tree waits in its
// queue meanwhile. So there, urgent orders get no room of their own.
void Supplier::set_room(Instant now) {
  const double crowding = tops_slow_movers() ? tuning::kBookable / tuning::kUrgentBookable : 1;
  const Policy::Capacity capacity{lanes(), lanes_beside(std::min(control_, lasting_control_)) * crowding,
                                  store_.headroom()};
  for (int i = 0; i < std::ssize(auctions_); ++i) auctions_[i].set_room(policy_.rooms(now, i, capacity));
}

bool Supplier::wins_place(Instant now, const Neighbor& from, const wire::StandingOrder& order) {
  const Policy::Ruling ruling = policy_.rule_on(now, from, order, auction(order.lane));
  if (ruling.refused) return false;
  set_room(now);
  if (ruling.replaces != nullptr) auction_for(order.lane).give_up(now, *ruling.replaces, order.lane);
  const bool wins =
      ruling.replaces != nullptr ||
      (can_supply(from, order.lane) && auction(order.lane).admits(from, order, handicap(from, order.lane)));
  return wins && neighbors_.take_seat(now, from, seat_use(from));
}

void Supplier::admit(Instant now, const Neighbor& from, const wire::StandingOrder& order) {
  MIXCAST_TRACE("place.granted", {"lane", order.lane}, {"peer", from.peer}, {"bid", order.bid},
                {"urgent", order.urgent});
  Auction& auction = auction_for(order.lane);
  auction.add(now, from, order, handicap(from, order.lane));
  // Those who are on their way out get their grace only while the uplink has room for it.
  if (booked() > lanes() * policy_.terms.with_grace + 1) auction.end_grace(now);
  neighbors_.send_status(from);
}

void Supplier::refuse(const Neighbor& from, const wire::StandingOrder& order) {
  MIXCAST_TRACE("place.refused", {"lane", order.lane}, {"peer", from.peer}, {"bid", order.bid},
                {"price", auction(order.lane).price(from, handicap(from, order.lane))},
                {"has_lane", can_supply(from, order.lane)});
  refusals_[from][order.lane] = order.serial;
  neighbors_.send_status(from);
}

}  // namespace mixcast
