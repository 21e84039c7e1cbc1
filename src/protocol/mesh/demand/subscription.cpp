#include "protocol/mesh/demand/subscription.h"

#include "protocol/mesh/tuning.h"

namespace mixcast {
namespace {

using wire::Standing;

constexpr Duration kAgeRise = 2ms;       // The most that one packet adds to a lane's usual age.
constexpr Duration kDry = 400ms;         // A lane that is this overdue counts as late, and growing later.
constexpr Duration kAnswerWait = 120ms;  // Beyond a round trip.
constexpr Duration kMuteWait = 30ms;
constexpr Duration kRefusalRest = 300ms;
constexpr Duration kFirstPacketWait = 300ms;
// A polluter is found out sooner than this.
constexpr Duration kProving = 600ms;
constexpr Duration kHandOver = 1s;
// The usual spread between an offer and what comes of it.
constexpr Duration kTolerance = 60ms;

// An answer may take a second round trip, unless the order is urgent and its supplier has said nothing since.
bool unanswered(const Placed& placed, const Neighbor& supplier, const Neighborhood& neighbors) {
  const bool mute = placed.order.urgent && supplier.path.heard() < placed.placed + supplier.path.round_trip();
  const Duration retry =
      mute ? std::min<Duration>(supplier.path.round_trip(), kMuteWait) : supplier.path.round_trip();
  return neighbors.clock().now() - placed.placed >
         supplier.path.round_trip() + retry + kAnswerWait + supplier.path.liveness().margin();
}

std::uint16_t root_of(const wire::Path& path) { return path.empty() ? 0 : path.front(); }

}  // namespace

wire::Grant believed_grant(wire::Grant grant, PeerId sender, PeerId origin) {
  if (grant.path.empty() && sender != origin) grant.path.push_back(path_tag(sender));
  return grant;
}

void Subscription::place(Instant now, const Neighbor& supplier, const wire::StandingOrder& order,
                         Duration promised, Neighborhood& neighbors) {
  if (ending_ && ending_->supplier == supplier.id) ending_.reset();
  next_ = {.supplier = supplier.id,
           .order = order,
           .placed = now,
           .promised = promised,
           .newest = supplier.holdings.newest};
  next_->order.serial = ++serial_;
  neighbors.send_status(supplier);
}

void Subscription::renew(Instant now, SegmentId from, bool sealed, Neighborhood& neighbors) {
  withdraw(ending_, now, neighbors);
  withdraw(next_, now, neighbors);
  const Neighbor* supplier = current_ ? neighbors.find(current_->supplier) : nullptr;
  if (supplier == nullptr) return;
  current_->order.serial = ++serial_;
  current_->order.from = from;
  current_->order.sealed = sealed;
  current_->placed = now;
  neighbors.send_status(*supplier);
}

void Subscription::pause(Instant now, SegmentId resumed, Instant until, Neighborhood& neighbors) {
  if (current_) MIXCAST_TRACE("lane.paused", {"lane", current_->order.lane}, {"for_ms", until - now});
  renew(now, resumed, current_ && current_->order.sealed, neighbors);
  paused_until_ = until;
  owed_since_ = kNever;
}

void Subscription::cancel(Instant now, Neighborhood& neighbors) {
  for (std::optional<Placed>* placed : {&ending_, &current_, &next_}) withdraw(*placed, now, neighbors);
}

void Subscription::handle_grant(Instant now, const Neighbor& from, const wire::Grant& grant,
                                Neighborhood& neighbors) {
  const auto answers = [&](const std::optional<Placed>& placed) {
    return placed && placed->supplier == from.id && grant.serial == placed->order.serial;
  };
  for (std::optional<Placed>* placed : {&next_, &current_}) {
    if (!answers(*placed)) continue;
    const bool loops = is_upstream(grant.path, neighbors.self());
    if ((*placed)->standing != grant.standing)
      MIXCAST_TRACE("lane.answered", {"lane", grant.lane}, {"peer", from.peer},
                    {"standing", name_of(grant.standing)}, {"hops", grant.path.size()});
    if (grant.standing == Standing::kRefused || loops || grant.path.size() == grant.path.capacity()) {
      if (placed == &current_) changed_ = now;
      return withdraw(*placed, now + kRefusalRest, neighbors);
    }
    (*placed)->standing = grant.standing;
    (*placed)->yields = grant.yields;
    if (root_of(grant.path) != root_of((*placed)->path)) rooted_ = now;
    (*placed)->path = grant.path;
    if (placed == &next_) take_over(now, neighbors);
    near_origin_ = grant.path.size() <= 1;
    return;
  }
}

void Subscription::note_packet(Instant now, NeighborId from, const HeldSegment& segment) {
  owed_since_ = kNever;
  // Any other may be from someone who had to decode first, and so did not get it from the lane's root.
  if (current_ && current_->supplier == from &&
      segment.holdup(current_->order.lane, 0) == wire::Holdup::kNone)
    last_packet_ = now;
  if (segment.header().id <= last_segment_) return;
  last_segment_ = segment.header().id;
  // Backlog says nothing about the lane's pace.
  if (!current_ || current_->supplier != from || segment.born() + age_ < current_->placed + 100ms) return;
  if (!segment.burst().calm() || own_delay_ > 0ms) return;
  // It falls fast and rises slowly, so that keyframes and losses do not count as usual.
  const Duration change = now - segment.born() - age_;
  age_ += change < 0ms ? change / 4 : std::min<Duration>(change / 8, kAgeRise);
}

void Subscription::tick(Instant now, Neighborhood& neighbors, const Store& store) {
  own_delay_ = neighbors.clock().own_delay(now);
  // That segment was made up.
  if (last_segment_ > store.holdings().newest && store.find(last_segment_) == nullptr)
    last_segment_ = store.holdings().newest;
  for (std::optional<Placed>* placed : {&ending_, &current_, &next_}) {
    if (!*placed) continue;
    const Neighbor* supplier = neighbors.find((*placed)->supplier);

    const bool failed = supplier == nullptr || (placed == &next_ && unanswered(*next_, *supplier, neighbors));
    if (failed) {
      MIXCAST_TRACE("lane.failed", {"lane", (*placed)->order.lane}, {"link_lost", supplier == nullptr});
      if (placed == &current_) changed_ = now;
      withdraw(*placed, now + kRefusalRest, neighbors);
    }
  }
  watch_supplier(now, neighbors, store);
  if (ending_ && (store.holdings().has(ending_->order.until - 1) || now - changed_ > kHandOver)) {
    withdraw(ending_, now, neighbors);
  }
}

void Subscription::add_order(NeighborId to, wire::Bid bid, wire::Status& status) const {
  for (const std::optional<Placed>* placed : {&ending_, &current_, &next_}) {
    if (!*placed || (*placed)->supplier != to) continue;
    wire::StandingOrder& order = status.orders.emplace_back((*placed)->order);
    order.bid = placed == &ending_ ? order.bid : bid;
    return;
  }
}

bool Subscription::uses(NeighborId neighbor) const {
  const auto with = [&](const std::optional<Placed>& placed) {
    return placed && placed->supplier == neighbor;
  };
  return with(current_) || with(next_) || with(ending_);
}

const Placed* Subscription::covering(SegmentId id) const {
  for (const std::optional<Placed>* placed : {&ending_, &current_, &next_}) {
    const bool silent = placed == &current_ && state_ == State::kSilent;
    if (*placed && !silent && (*placed)->order.covers(id)) return &**placed;
  }
  return nullptr;
}

Duration Subscription::age(Instant now) const {
  if (owed_since_ == kNever || !current_) return age_;
  // A lost packet or two is no sign of trouble.
  return std::max(age_, now - own_delay_ - std::max(owed_since_, current_->placed - age_) - kDry);
}

std::uint16_t Subscription::root(Instant now) const {
  const bool coming =
      current_ && last_packet_ > std::max(changed_, rooted_) + kProving && now - last_packet_ < 1s;
  return coming ? root_of(current_->path) : 0;
}

const Neighbor* Subscription::liar(const Neighborhood& neighbors, const Store& store) const {
  if (!current_ || state_ != State::kFlowing) return nullptr;
  const Neighbor* supplier = neighbors.find(current_->supplier);
  if (supplier == nullptr || supplier->path.has_delivered() ||
      neighbors.clock().now() - changed_ < kFirstPacketWait + supplier->path.liveness().margin())
    return nullptr;
  // So many segments cannot all pass a lane by.
  const SegmentId due = std::max(current_->order.from, current_->newest) + wire::kLanes;
  return std::max(supplier->holdings.newest, store.holdings().newest) >= due ? supplier : nullptr;
}

void Subscription::watch_supplier(Instant now, Neighborhood& neighbors, const Store& store) {
  const Neighbor* supplier = current_ ? neighbors.find(current_->supplier) : nullptr;
  if (supplier == nullptr) return enter(now, State::kSeeking);
  const bool pulses = fallback(now) && fallback_.pulses && !neighbors.transport().windowed;
  if (neighbors.suspects(*supplier, pulses ? Cadence::kPulse : Cadence::kKeepalive))
    return enter(now, State::kSilent);
  if (state_ == State::kSilent) withdraw(next_, now, neighbors);
  enter(now, supplier->offer.lanes[current_->order.lane].age ? State::kFlowing : State::kCutOff);
  // While the source is silent, every lane is cut off, and no other supplier would do better.
  if (!store.flowing(now)) state_since_ = now;
}

void Subscription::enter(Instant now, State state) {
  if (std::exchange(state_, state) == state) return;
  state_since_ = now;
  if (state == State::kSilent) MIXCAST_TRACE("lane.silent", {"lane", current_->order.lane});
  if (state == State::kCutOff) MIXCAST_TRACE("lane.cut_off", {"lane", current_->order.lane});
}

void Subscription::take_over(Instant now, Neighborhood& neighbors) {
  withdraw(ending_, now, neighbors);
  if (const Neighbor* old = current_ ? neighbors.find(current_->supplier) : nullptr) {
    const Duration offered =
        old->offer.lanes[current_->order.lane].age.value_or(age(now)) + old->path.one_way();
    if (state_ != State::kSilent) neighbors.penalize(*old, age(now) - offered - kTolerance);
    ending_ = current_;
    ending_->order.until = next_->order.from;
    neighbors.send_status(*old);
  }
  current_ = std::exchange(next_, std::nullopt);
  age_ = current_->promised;
  fallback_ = {};
  enter(now, State::kFlowing);
  paused_until_ = kLongAgo;
  owed_since_ = kNever;
  changed_ = now;
}

void Subscription::withdraw(std::optional<Placed>& placed, Instant backoff_until, Neighborhood& neighbors) {
  if (const Neighbor* supplier = placed ? neighbors.find(placed->supplier) : nullptr) {
    neighbors.back_off(*supplier, backoff_until);
    former_ = supplier->id;
    withdrawn_ = backoff_until;
    neighbors.send_status(*supplier);
  }
  placed.reset();
}

}  // namespace mixcast
