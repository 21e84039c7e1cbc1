#include "protocol/mesh/demand/scout.h"

#include "protocol/mesh/tuning.h"

namespace mixcast {
namespace {

constexpr int kEnoughNeighbors = 16;
constexpr int kDials = 2;  // In one search.
constexpr int kUrgentDials = 3;
constexpr int kEagerSearches = 5;  // A joiner has taken the first suppliers that it met.
constexpr Duration kEagerSearchPeriod = 300ms;
constexpr Duration kHostSearchPeriod = 600ms;  // For a captive viewer that hangs on the edge.
constexpr Duration kClimbPeriod = 2000ms;      // For a strong relay that is far from the top.
constexpr Duration kHushRest = 1500ms;
constexpr Duration kUrgentSearchPeriod = 160ms;
constexpr wire::Bid kStrongBid = 100;
constexpr int kHandful = 4;
// The first two come at once, before any handshake can have ended.
constexpr int kFruitlessBatches = 3;
constexpr Duration kTrial = 1200ms;
// A captive joiner has nobody else to turn to until its tracker lets it ask again. Its word is enough,
// since the proof may take longer than another's trial.
constexpr Duration kCaptiveTrial = 6s;
constexpr Duration kEdgeSilence = tuning::kIdleStatusPeriod + 200ms;
constexpr Duration kShortLoan = 1s;
constexpr Duration kBackupMemory = 15s;
constexpr Duration kDoubtful = 300ms;
// A connection costs as much to open as to keep for half a minute. With fewer, a busy host would keep none
// that is idle, and those whom it let go would call others.
constexpr int kConnections = kViewerSeats + 5;
// Those who count on a standby are idle links to it.
constexpr int kStandbyNeighbors = kViewerSeats + 9;

template <typename List, typename Item>
void remember(List& list, const Item& item) {
  if (list.size() == list.capacity()) list.erase(list.begin());
  list.push_back(item);
}

}  // namespace

Scout::Scout(Neighborhood& neighbors, const Store& store, const Exchange& exchange,
             const ViewerPolicy& policy, const Lanes& lanes, TrackerClient& trackers, Random& random)
    : neighbors_(neighbors),
      store_(store),
      exchange_(exchange),
      policy_(policy),
      lanes_(lanes),
      trackers_(trackers),
      random_(random) {}

void Scout::handle_candidates(Instant now, const Candidates& candidates) {
  const Lan& lan = neighbors_.lan();
  if (candidates.in_lan) {
    if (lan.wants_mates() || neighbors_.size() < kEnoughNeighbors)
      neighbors_.dial(now, candidates.contacts.front());
    return;
  }
  // In a tiny audience it has few neighbors, and yet has reached all.
  const auto reached = [&](const Contact& contact) { return neighbors_.find(contact.id) != nullptr; };
  fruitless_batches_ = std::ranges::all_of(candidates.contacts, reached) ? 0 : fruitless_batches_ + 1;
  if (needs_edge()) dial_edge(now, trackers_.edge());
  int wanted = std::max(kEnoughNeighbors - neighbors_.size(), lanes_.any_urgent(now) ? 4 : 0);
  for (const Contact& contact : candidates.contacts) {
    // A call to our own address may fail, so it comes on top of the others.
    const bool is_wanted =
        lan.may_be_mate(contact.address)
            ? lan.wants_mates() || wanted > 0
            : lan.wants_outsider() && !reached(contact) && !neighbors_.is_edge(contact.id) && wanted-- > 0;
    if (is_wanted && !reached(contact) && !neighbors_.is_edge(contact.id)) neighbors_.dial(now, contact);
    // A host is dialed at one address at a time, so redialing the one that it has left would keep us from it.
    for (Contact& old : old_friends_) old = old.id == contact.id ? contact : old;
  }
}

bool Scout::needs_edge() const {
  const Lan& lan = neighbors_.lan();
  return lan.wants_edge() || (trackers_.edge() && lan.may_be_mate(trackers_.edge()->address));
}

// The channel to the shard's tracker leads to its relay too.
void Scout::dial_edge(Instant now, const std::optional<Contact>& edge) {
  if (!edge || neighbors_.find(edge->id) != nullptr) return;
  neighbors_.dial(now, *edge);
  if (neighbors_.transport().connects) neighbors_.skip_knock(now, edge->address);
}

// Whoever hangs on the edge keeps an idle link to another. If the first dies, an order restores the lane for
// all below, where a new channel would take six round trips.
void Scout::keep_backup_edge(Instant now) {
  const auto backup = trackers_.backup_edge();
  neighbors_.set_backup_edge(backup ? std::optional{backup->id} : std::nullopt);
  leave_dry_edge(now, backup ? neighbors_.find(backup->id) : nullptr);
  if (edge() == nullptr || !edge()->supplies() || edge_free_ == kNever) edge_free_ = now;
  if (now - edge_free_ < kShortLoan) return;
  needed_backup_ = now;
  if ((backup && neighbors_.find(backup->id) != nullptr) || now - dialed_backup_ < tuning::kStatusPeriod)
    return;
  dialed_backup_ = now;
  trackers_.want_backup_edge(now);
  dial_edge(now, backup);
}

// An edge that has lost the origin still answers. It takes another to tell that from a pause of the event.
void Scout::leave_dry_edge(Instant now, const Neighbor* backup) {
  constexpr Duration kPatience = 2s;  // After a failover, edges find the new origin at different times.
  const bool is_dry = edge() != nullptr && !edge()->has_stream() && !store_.flowing(now) &&
                      backup != nullptr && backup->has_stream();
  dry_since_ = is_dry ? std::min(dry_since_, now) : kNever;
  if (!is_dry || now - dry_since_ < kPatience) return;
  dry_since_ = kNever;
  trackers_.move_to_backup(now);
}

void Scout::handle_lead(Instant now, const Neighbor& from, const wire::Lead& lead) {
  const auto& current = lanes_[lead.lane].current();
  const bool referred =
      current && current->supplier == from.id && current->standing != wire::Standing::kGranted;
  if (referred && now - referred_ > 200ms) {
    referred_ = now;
    ++dials_left_;
  }
  if (dials_left_ == 0 || neighbors_.is_edge(lead.contact.id) || neighbors_.find(lead.contact.id) != nullptr)
    return;
  if (std::ranges::count(tried_, lead.contact.id) > 0 && !lanes_.urgent(now, lead.lane)) return;
  const Lan& lan = neighbors_.lan();
  const bool is_inside = lan.may_be_mate(lead.contact.address);
  if (!is_inside && !lan.wants_outsider()) return;
  // Distances on the internet come in clusters, so the longer leg is a fair guess at the direct way.
  const Duration age = lead.age + std::max(lead.round_trip, from.path.round_trip()) / 2 + lan.toll(is_inside);
  const bool better = age + lanes_.margin(lead.lane) < lanes_.cost(now, lead.lane);
  if (!better && neighbors_.size() >= tuning::kFewestNeighbors) return;
  if (!neighbors_.pay_for_dial(from, lead.contact)) return;

  --dials_left_;
  remember(tried_, lead.contact.id);
  neighbors_.post(from, wire::Introduce{lead.contact.id});
  neighbors_.dial(now, lead.contact);
}

void Scout::tick(Instant now, const Situation& situation) {
  for (const Contact& contact : neighbors_.take_lost()) remember(old_friends_, contact);
  if (neighbors_.size() >= kHandful) fruitless_batches_ = 0;
  // In a shard, a viewer has the time to wait, and its edge to turn to.
  if (!neighbors_.in_shard())
    neighbors_.roll_call().tick(now, now - neighbors_.clock().held_back(), neighbors_.all());
  call_for_help(now);
  keep_backup_edge(now);

  const Duration period = search_period(now, situation) * neighbors_.transport().dial_slowness;
  if (now - searched_ >= period + rest() && neighbors_.size() > 0) search(now);
  prune(now);
}

bool Scout::isolated() const { return fruitless_batches_ >= kFruitlessBatches; }

// A handshake costs as much CPU as twenty packets. On a host that is short of it, lanes look bad for that
// very reason, and searching would make them worse. So it is with one that is short of upload.
Duration Scout::rest() const {
  return 6 * neighbors_.clock().lag().strain() + (exchange_.hushed() ? kHushRest : 0ms);
}

Duration Scout::search_period(Instant now, const Situation& situation) const {
  if (lanes_.any_urgent(now)) return kUrgentSearchPeriod;
  if (edge() != nullptr && edge()->ordered_lanes != 0)
    return situation.captive ? kHostSearchPeriod : kEagerSearchPeriod;
  if (searches_ < kEagerSearches || situation.overdue() > 0ms) return kEagerSearchPeriod;
  const auto& home = lanes_[lanes_.home()].current();
  const bool climbing = lanes_.bid(lanes_.home()) >= kStrongBid && home && home->path.size() >= 2;
  return climbing ? kClimbPeriod : tuning::kSearchPeriod;
}

wire::Lane Scout::neediest_lane(Instant now) {
  const auto first = static_cast<wire::Lane>(random_.below(wire::kLanes));
  wire::Lane worst = first;
  for (int i = 1; i < wire::kLanes; ++i) {
    const wire::Lane lane = (first + i) % wire::kLanes;
    if (lanes_.cost(now, lane) > lanes_.cost(now, worst)) worst = lane;
  }
  // The worst lane sets our own delay; the home lane sets that of all whom we serve.
  return lanes_.urgent(now, worst) || searches_ % 2 == 0 ? worst : lanes_.home();
}

void Scout::search(Instant now) {
  const wire::Lane lane = neediest_lane(now);
  const wire::Wish wish{lane, lanes_.bid(lane), lanes_.urgent(now, lane)};
  searched_ = now;
  ++searches_;
  dials_left_ = wish.urgent ? kUrgentDials : kDials;
  if (searches_ % 2 == 0 && !tried_.empty()) tried_.erase(tried_.begin());

  // The lane's supplier knows the hosts above and beside us. Anyone else knows a random sample.
  const auto& current = lanes_[lane].current();
  const Neighbor* supplier = current ? neighbors_.find(current->supplier) : nullptr;
  const Neighbor* first = supplier != nullptr ? supplier : neighbors_.all()[random_.below(neighbors_.size())];
  const Neighbor* second = neighbors_.all()[random_.below(neighbors_.size())];
  neighbors_.post(*first, wish);
  if (second != first) neighbors_.post(*second, wish);
}

void Scout::call_for_help(Instant now) {
  const bool stranded = now - neighbors_.heard() > 500ms;
  // While nobody at all is heard, no supplier is suspected. But if they are few, the origin may be
  // restarting.
  const bool alone = stranded && neighbors_.size() < kHandful;
  bool urgent = false;
  bool near_origin = false;
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    near_origin = near_origin || (alone && lanes_[lane].near_origin() && lanes_[lane].from_origin());
    if (!lanes_.urgent(now, lane)) continue;
    urgent = true;
    const bool provided_for = lanes_[lane].falling_back(now) && now - content_ < kUrgentSearchPeriod;
    near_origin = near_origin || (lanes_[lane].near_origin() && !provided_for) || policy_.is_relay();
  }

  if (!urgent) content_ = now;
  const bool deprived = now - content_ > 300ms;
  const bool few = neighbors_.size() < tuning::kFewestNeighbors - 2 && neighbors_.lan().wants_outsider();
  const bool in_reach = exchange_.stream_in_reach(now);
  if (in_reach) trackers_.note_stream_in_reach(now);
  // A tracker pays for each call that it suggests. So a caller that is in finds the rest through leads.
  const bool is_in = neighbors_.transport().connects && in_reach && neighbors_.size() >= kHandful - 1;
  const Duration gap = is_in ? (deprived ? 6s : few ? 15s : 60s) : (deprived ? 500ms : few ? 2s : 15s);
  const bool misses_edge =
      trackers_.edge() && needs_edge() && (edge() == nullptr || now - edge()->path.heard() > kEdgeSilence);
  if (stranded || misses_edge || now - asked_trackers_ > gap + 2 * rest()) {
    asked_trackers_ = now;
    trackers_.want_candidates(now);
  }
  // In a partition we hear each other, and still nobody has the stream.
  const bool adrift = stranded || (deprived && !store_.flowing(now));
  if (now - redialed_ < 200ms || !(adrift || near_origin)) return;
  redialed_ = now;
  if (const auto origin = trackers_.origin(); origin && near_origin && (!trackers_.edge() || misses_edge)) {
    neighbors_.dial(now, *origin);
    trackers_.miss_origin(now);
  }
  for (std::size_t i = 0; adrift && i < old_friends_.size() && i < 8; ++i) {
    neighbors_.dial(now, old_friends_[old_friends_.size() - 1 - i]);
  }
}

bool Scout::is_idle(Instant now, const Neighbor& neighbor) const {
  if (&neighbor == edge() && needs_edge()) return false;
  if (neighbors_.is_backup_edge(neighbor.peer) && now - needed_backup_ < kBackupMemory) return false;
  const Duration trial = neighbor.claims_captive && !neighbor.offer.plays ? kCaptiveTrial : kTrial;
  return !neighbors_.seats().held_by(now, neighbor.id) && now - neighbor.opened >= trial &&
         !lanes_.falls_back_on(now, neighbor.peer);
}

void Scout::prune(Instant now) {
  if (policy_.standing_by()) stood_by_ = now;
  const Neighbor* worst = nullptr;
  int idle = 0;
  const Lan& lan = neighbors_.lan();
  const auto uselessness = [&](const Neighbor& neighbor) {
    const bool offers = neighbor.offer.urgent_room > 0 && neighbor.holdings.newest != 0;
    return neighbor.path.round_trip() + neighbor.offer.decode_age / 2 + neighbor.path.penalty() +
           (offers ? 0ms : 100ms) + lan.toll(neighbor);
  };
  for (const Neighbor* neighbor : neighbors_.all()) {
    if (!is_idle(now, *neighbor)) continue;
    ++idle;
    if (worst == nullptr || uselessness(*neighbor) > uselessness(*worst)) worst = neighbor;
  }
  if (worst == nullptr) return;
  const bool keeps_connections = neighbors_.transport().connects && neighbors_.in_shard() &&
                                 exchange_.supplier().bookable_lanes() >= wire::kLanes / 2.0;
  if (worst->path.penalty() > kDoubtful && neighbors_.size() > tuning::kFewestNeighbors) {
    neighbors_.avoid(now, worst->peer, 30s);
  } else if (!worst->is_mate && (lan.has_too_many_outsiders() || !lan.wants_edge())) {
    neighbors_.part(*worst);
  } else if (neighbors_.size() > (now - stood_by_ < kTrial ? kStandbyNeighbors
                                  : keeps_connections      ? kConnections
                                  : idle > 2               ? kEnoughNeighbors
                                                           : kViewerSeats)) {
    neighbors_.part(*worst);
  }
}

}  // namespace mixcast
