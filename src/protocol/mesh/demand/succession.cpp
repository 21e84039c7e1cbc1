#include "protocol/mesh/demand/succession.h"

#include "protocol/mesh/tuning.h"

namespace mixcast {
namespace {

constexpr Duration kAnnouncePeriod = 500ms;
constexpr Duration kTerm = 3 * kAnnouncePeriod;
// Whatever killed a root may kill the next, so one that has no standby keeps looking.
constexpr Duration kLookPeriod = 100ms;
// No standby replaces an origin that has been silent for less.
constexpr Duration kEarliestTakeover = 400ms;

// Pulses may take at most this share of its uplink.
constexpr double kPulseShare = 0.05;
constexpr int kPulseBytes = 60;

// It could serve all the others.
constexpr int kStrongEnough = 120;
constexpr int kStandbyLoyalty = 40;       // Added to its bid when a root chooses again.
constexpr double kStandbyDistance = 0.7;  // Off it, for each ms of round trip.

}  // namespace

Succession::Succession(Neighborhood& neighbors, const Store& store, const Supplier& supplier,
                       const ViewerPolicy& policy, Lanes& lanes, TrackerClient& trackers)
    : neighbors_(neighbors),
      store_(store),
      supplier_(supplier),
      policy_(policy),
      lanes_(lanes),
      trackers_(trackers) {}

void Succession::handle_standby(Instant now, const Neighbor& from, const wire::Standby& standby) {
  const auto& current = lanes_[standby.lane].current();
  if (!current || current->supplier != from.id || current->path.size() != 1 || !trackers_.origin()) return;
  const bool chosen = standby.contact.id == neighbors_.self();
  const Contact fallback = chosen ? *trackers_.origin() : standby.contact;
  lanes_.set_fallback(standby.lane, {fallback.id, now + kTerm, standby.leaving, standby.pulses});
  if (neighbors_.find(fallback.id) != nullptr || !neighbors_.grant_favor(now, from)) return;
  if (!neighbors_.pay_for_dial(from, fallback)) return;
  if (!chosen) neighbors_.post(from, wire::Introduce{fallback.id});
  neighbors_.dial(now, fallback);
}

void Succession::tick(Instant now) {
  follow_origin(now);
  // So that the origin can tell at once when a place falls free.
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    if (const Neighbor* origin = origin_in(lane)) neighbors_.keep_alive(now, *origin);
  }
  const wire::Lane lane = lanes_.home();
  const Neighbor* origin = origin_in(lane);
  if (origin == nullptr || policy_.is_relay()) return standby_.reset();
  if (policy_.retired()) return hand_over(lane, *origin);
  if (now < pulse_until_) pulse(now, lane, *origin);
  if (now - announced_ < (standby_ ? kAnnouncePeriod : kLookPeriod)) return;
  announced_ = now;
  const Neighbor* standby = choose(lane);
  standby_ = standby != nullptr ? std::optional{standby->id} : std::nullopt;
  pulses_ = standby != nullptr && may_pulse(lane);
  if (pulses_) pulse_until_ = now + kTerm;
  if (standby != nullptr) announce(lane, *standby, *origin);
}

// Without hedging, viewers keep enough in hand, and their lines are often too jittery. A host that is short
// of CPU could not keep the pace.
bool Succession::may_pulse(wire::Lane lane) const {
  const Rate cost = Rate::of((supplier_.receivers(lane) + 1) * kPulseBytes, tuning::kTick);
  return store_.headroom().hedging && !neighbors_.transport().windowed && !neighbors_.in_shard() &&
         neighbors_.clock().lag().strain() == 0ms && cost <= supplier_.capacity() * kPulseShare;
}

void Succession::pulse(Instant now, wire::Lane lane, const Neighbor& origin) {
  neighbors_.pulse(now, origin);
  for (const Neighbor* each : neighbors_.all()) {
    if (wire::contains(each->served_lanes, lane) && !each->traits.far_end->windowed)
      neighbors_.pulse(now, *each);
  }
}

void Succession::follow_origin(Instant now) {
  const auto origin = trackers_.origin();
  const bool has_standby = trackers_.beacon() && trackers_.beacon()->term != 0;
  const bool replaced = origin && std::exchange(origin_, origin->id) != origin->id;
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    const Neighbor* supplier = origin_in(lane);
    if (supplier == nullptr) continue;
    if (has_standby && now - supplier->path.heard() > kEarliestTakeover) trackers_.check_origin(now);
    if (!replaced || supplier->peer == origin_) continue;
    lanes_.set_fallback(lane, {origin_, now + kTerm, true});
    neighbors_.dial(now, *origin);
  }
}

void Succession::hand_over(wire::Lane lane, const Neighbor& origin) {
  const auto chosen = std::exchange(standby_, std::nullopt);
  const Neighbor* standby = chosen ? neighbors_.find(*chosen) : nullptr;
  if (standby == nullptr) return;
  neighbors_.send_status(origin);  // With a bid of nothing.
  announce(lane, *standby, origin);
}

std::optional<wire::Lane> Succession::duty(Instant now) const {
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    const auto fallback = lanes_[lane].fallback(now);
    if (fallback && fallback == trackers_.beacon()->origin && !policy_.is_relay()) return lane;
  }
  return std::nullopt;
}

const Neighbor* Succession::origin_in(wire::Lane lane) const {
  return lanes_[lane].from_origin() ? neighbors_.find(lanes_[lane].current()->supplier) : nullptr;
}

// The one that would be the best root. None while the audience is small or just arriving, and has no uplink
// to leave idle. That shows in our receivers: only competition makes most of them nearly as strong as we are.
const Neighbor* Succession::choose(wire::Lane lane) const {
  const Neighbor* best = nullptr;
  double best_merit = 0;
  int receivers = 0;
  int relaying = 0;
  int strong = 0;
  const int own_bid = std::min<int>(lanes_.bid(lane), kStrongEnough);
  for (const Auction::Place& place : supplier_.auction(lane).places()) {
    const Neighbor* neighbor = neighbors_.find(place.neighbor);
    if (place.order.lane != lane || neighbor == nullptr) continue;
    ++receivers;
    if (place.order.bid < tuning::kRelayBid || place.silent || place.standing == wire::Standing::kEvicted)
      continue;
    ++relaying;
    if (standby_ || place.order.bid >= own_bid * 3 / 4) ++strong;
    const double merit = std::min<int>(place.order.bid, kStrongEnough) -
                         to_ms(neighbor->path.round_trip()) * kStandbyDistance +
                         (neighbor->id == standby_ ? kStandbyLoyalty : 0);
    if (best != nullptr && merit <= best_merit) continue;
    best = neighbor;
    best_merit = merit;
  }
  return is_on(Rule::kStandbys) && relaying >= 3 && strong * 2 >= receivers ? best : nullptr;
}

void Succession::announce(wire::Lane lane, const Neighbor& standby, const Neighbor& origin) {
  const wire::Standby message{lane, policy_.retired(), neighbors_.contact(standby), pulses_};
  const auto tell = [&](const Neighbor& to) {
    if (may_name(message.contact.address, neighbors_.contact(to).address)) neighbors_.post(to, message);
  };
  tell(origin);
  for (const Auction::Place& place : supplier_.auction(lane).places()) {
    const Neighbor* receiver = neighbors_.find(place.neighbor);
    if (place.order.lane == lane && receiver != nullptr) tell(*receiver);
  }
}

}  // namespace mixcast
