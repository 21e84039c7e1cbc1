#include "mesh/demand/succession.h"

#include "mesh/tuning.h"

namespace mixcast {
namespace {

constexpr Duration kAnnouncePeriod = 500ms;
constexpr Duration kTerm = 3 * kAnnouncePeriod;
// Whatever killed a root may kill the next, so one that has no standby keeps looking.
constexpr Duration kLookPeriod = 100ms;
// No standby replaces an origin that has been silent for less.
constexpr Duration kEarliestTakeover = 400ms;

// It could serve all the others.
constexpr int kStrongEnough = 120;

}  // namespace

Succession::Succession(Exchange& exchange, Lanes& lanes, TrackerClient& trackers)
    : exchange_(exchange), lanes_(lanes), trackers_(trackers) {}

void Succession::handle_standby(Instant now, Neighbor& from, const wire::Standby& standby) {
  Neighborhood& neighbors = exchange_.neighbors;
  const auto& current = lanes_[standby.lane].current();
  if (!current || current->supplier != from.id || current->path.size() != 1 || !trackers_.origin()) return;
  const bool chosen = standby.contact.id == neighbors.self();
  const Contact fallback = chosen ? *trackers_.origin() : standby.contact;
  lanes_.set_fallback(standby.lane, {fallback.id, now + kTerm, standby.leaving});
  if (neighbors.find(fallback.id) != nullptr || !from.grant_favor(now)) return;
  if (!chosen) neighbors.post(from, wire::Introduce{fallback.id});
  neighbors.dial(now, fallback, from.id.link);
}

void Succession::tick(Instant now) {
  follow_origin(now);
  // So that the origin can tell at once when a place falls free.
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    if (Neighbor* origin = origin_in(lane)) exchange_.neighbors.keep_alive(now, *origin);
  }
  const wire::Lane lane = lanes_.home();
  Neighbor* origin = origin_in(lane);
  if (origin == nullptr || exchange_.supplier.is_relay()) return standby_.reset();
  if (exchange_.supplier.retired()) return hand_over(lane, *origin);
  if (now - announced_ < (standby_ ? kAnnouncePeriod : kLookPeriod)) return;
  announced_ = now;
  const Neighbor* standby = choose(lane);
  standby_ = standby != nullptr ? std::optional{standby->id} : std::nullopt;
  if (standby != nullptr) announce(lane, *standby, *origin);
}

void Succession::follow_origin(Instant now) {
  const auto origin = trackers_.origin();
  const bool has_standby = trackers_.beacon() && trackers_.beacon()->term != 0;
  const bool replaced = origin && std::exchange(origin_, origin->id) != origin->id;
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    const Neighbor* supplier = origin_in(lane);
    if (supplier == nullptr) continue;
    if (has_standby && now - supplier->heard > kEarliestTakeover) trackers_.check_origin(now);
    if (!replaced || supplier->peer == origin_) continue;
    lanes_.set_fallback(lane, {origin_, now + kTerm, true});
    exchange_.neighbors.dial(now, *origin);
  }
}

void Succession::hand_over(wire::Lane lane, Neighbor& origin) {
  const auto chosen = std::exchange(standby_, std::nullopt);
  const Neighbor* standby = chosen ? exchange_.neighbors.find(*chosen) : nullptr;
  if (standby == nullptr) return;
  exchange_.neighbors.send_status(origin);  // With a bid of nothing.
  announce(lane, *standby, origin);
}

std::optional<wire::Lane> Succession::duty(Instant now) const {
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    const auto fallback = lanes_[lane].fallback(now);
    if (fallback && fallback == trackers_.beacon()->origin && !exchange_.supplier.is_relay()) return lane;
  }
  return std::nullopt;
}

Neighbor* Succession::origin_in(wire::Lane lane) const {
  return lanes_[lane].from_origin() ? exchange_.neighbors.find(lanes_[lane].current()->supplier) : nullptr;
}

// The one that would be the best root. None in a small audience, which has room at the top and no uplink to
// leave idle.
const Neighbor* Succession::choose(wire::Lane lane) const {
  const Neighbor* best = nullptr;
  double best_merit = 0;
  int receivers = 0;
  int relaying = 0;
  for (const Auction::Place& place : exchange_.supplier.places(lane)) {
    const Neighbor* neighbor = exchange_.neighbors.find(place.neighbor);
    if (place.order.lane != lane || neighbor == nullptr) continue;
    ++receivers;
    if (place.order.bid < tuning::kRelayBid || place.silent || place.standing == wire::Standing::kEvicted)
      continue;
    ++relaying;
    const double merit = std::min<int>(place.order.bid, kStrongEnough) -
                         to_ms(neighbor->round_trip) * tuning::kStandbyDistance +
                         (neighbor->id == standby_ ? tuning::kStandbyLoyalty : 0);
    if (best != nullptr && merit <= best_merit) continue;
    best = neighbor;
    best_merit = merit;
  }
  return relaying >= 3 && relaying * 2 >= receivers ? best : nullptr;
}

void Succession::announce(wire::Lane lane, const Neighbor& standby, Neighbor& origin) {
  Neighborhood& neighbors = exchange_.neighbors;
  const wire::Standby message{lane, exchange_.supplier.retired(), neighbors.contact(standby)};
  neighbors.post(origin, message);
  for (const Auction::Place& place : exchange_.supplier.places(lane)) {
    Neighbor* receiver = neighbors.find(place.neighbor);
    if (place.order.lane == lane && receiver != nullptr) neighbors.post(*receiver, message);
  }
}

}  // namespace mixcast
