#include "protocol/mesh/supply/origin_policy.h"

namespace mixcast {
namespace {

constexpr double kFarHandicap = 1.3;  // Off a bid, for each ms of round trip.
// Of what it would book. The handshakes and calls of connections cross its line, most of all in a crowd.
constexpr double kBesideConnections = 0.92;
// It takes this long to connect to a new root. If a lane changed its roots faster, nobody would get some
// packets.
constexpr Duration kSettling = 1500ms;
// Or a root could fall silent for a moment, and then order its past again and again.
constexpr Duration kHurryRest = 2s;

}  // namespace

// Everybody pays for a queue here, so it takes fewer repairs than a viewer does. It has all of a
// keyframe at once, and serves its roots round by round: one that began late would finish late.
OriginPolicy::OriginPolicy(const Neighborhood& neighbors)
    : Policy({.auctions = wire::kLanes,
              .cadence = Cadence::kKeepalive,
              .reserve_price = tuning::kRelayBid,
              .bookable = 0.81,
              .with_grace = 0.8,
              .head_start = 3ms,
              .behind = 50ms,
              .pressing_share = 0.02,
              .seeds = true}),
      neighbors_(neighbors),
      roots_(neighbors.max_links()) {}

// A captive gets its bonus only in a lane in which two roots have room: one that it may displace, and one
// that then takes over. So it never takes a lane's last relay, nor the place of a viewer with nowhere else to
// go.
void OriginPolicy::tick(std::span<const Auction> auctions) {
  const auto has_room = [&](const Auction::Place& place) {
    const Neighbor* root = neighbors_.find(place.neighbor);
    return place.standing != wire::Standing::kEvicted && root != nullptr && root->offer.urgent_room > 0 &&
           !root->offer.captive;
  };
  roomy_ = 0;
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    if (std::ranges::count_if(auctions[lane].places(), has_room) >= 2) roomy_ |= wire::only(lane);
  }
}

// No room is kept for urgent orders: whoever got it would stay for good, and every keyframe would drain more
// slowly for all. The urgent room is only what the normal one would be without a burst of control traffic.
Rooms OriginPolicy::rooms(Instant /*now*/, int auction, const Capacity& capacity) const {
  const double bookable = terms.bookable * (audience_->connects ? kBesideConnections : 1);
  const auto share_of = [&](double lanes) {
    const auto all = static_cast<int>(lanes * bookable / capacity.headroom.factor());
    return Room{std::max((all + auction) / wire::kLanes, 1), INT_MAX};
  };
  // A crowd of callers must not cost any root its place: its whole tree would join the crowd.
  return {share_of(capacity.lanes), share_of(std::max(capacity.lanes, capacity.lanes_when_calm))};
}

Handicap OriginPolicy::handicap(const Neighbor& bidder, const Credit& credit, wire::Lane lane,
                                const Feed& /*feed*/) const {
  const int leaf = bidder.offer.captive && wire::contains(roomy_, lane) ? -kCaptiveBonus : 0;
  if (credit.appointed) return {leaf, -wire::kHighestBid - kRelayPrecedence};
  // Being a root lengthens its queues. If that counted as distance, every root would soon be outbid.
  const int distance = static_cast<int>(to_ms(bidder.path.least_round_trip()) * kFarHandicap);
  return {leaf, std::min(distance, kRelayPrecedence / 2) - kRelayPrecedence};
}

Policy::Ruling OriginPolicy::rule_on(Instant now, const Neighbor& bidder, const wire::StandingOrder& order,
                                     const Auction& auction) {
  // Witnesses name a root by its tag, and a key can be chosen for its tag. So no two roots of a lane share
  // one.
  const auto is_root = [&](const Neighbor* other) { return auction.lanes_of(*other) != 0; };
  if (std::ranges::any_of(neighbors_.tagged(path_tag(bidder.peer)), is_root)) return {.refused = true};
  // One that has failed its trial must not shut others out by ordering anew.
  const auto is_new = [&](const Auction::Place& place) {
    return now - place.since < kSettling && place.order.bid > tuning::kPlayingBid;
  };
  const bool settling =
      audience_->connects && auction.free_places() == 0 && std::ranges::any_of(auction.places(), is_new);
  if (!order.urgent) return {.refused = settling};

  for (const Auction::Place& place : auction.places()) {
    const Neighbor* root = neighbors_.find(place.neighbor);
    if (root == nullptr || standby_of(*root) != bidder.peer) continue;
    // The standby's word that its root has failed is worth one keepalive.
    const Duration longest_gap =
        (roots_[*root].pulses ? tuning::kTick + tuning::kPulse : tuning::kKeepalive) + tuning::kTick;
    const bool silent = root->path.liveness().silence(neighbors_.clock().now()) >= longest_gap;
    if (!silent && place.order.bid != 0) continue;
    MIXCAST_TRACE("place.succeeded", {"lane", order.lane}, {"peer", bidder.peer}, {"root", root->peer});
    roots_[bidder].succeeded = now;
    return {.replaces = root};
  }
  return {.refused = settling};
}

// What was sent to a root that has failed, nobody below it has got.
bool OriginPolicy::hurries(Instant now, const Neighbor& to, const wire::StandingOrder& order,
                           const Auction& auction) {
  Root& root = roots_[to];
  const bool rested = root.hurried == now || now - root.hurried > kHurryRest;
  const bool successor = rested && (order.bid >= tuning::kRelayBid || root.succeeded == now) &&
                         now - auction.last_loss() < tuning::kSuccession;
  if (!successor && now - roots_expected_ >= 2 * tuning::kSuccession) return false;
  root.hurried = now;
  return true;
}

Rate OriginPolicy::expected_rate() const {
  return expected_rate_ > Rate{} ? expected_rate_ : Rate::kbps(2500);
}

}  // namespace mixcast
