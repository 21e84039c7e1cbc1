#include "protocol/mesh/demand/bidder.h"

#include "protocol/mesh/tuning.h"

namespace mixcast {
namespace {

constexpr double kGuessedLanes = 5;  // What a viewer bids before it has measured its uplink.

// Those who play come first. A joiner that is kept waiting catches up with them, and sooner if it would give
// more than it takes.
bool is_senior(const Situation& situation, bool entitled, double bookable) {
  const Duration patience = bookable >= wire::kLanes ? tuning::kLongWait / 3 : tuning::kLongWait;
  if (situation.playing) return situation.admission == Admission::State::kWatching;  // Or the net carries it.
  return entitled && situation.waited > patience;
}

}  // namespace

Bidder::Bidder(const Exchange& exchange, ViewerPolicy& policy, Random& random)
    : exchange_(exchange), policy_(policy), home_(static_cast<wire::Lane>(random.below(wire::kLanes))) {}

void Bidder::tick(const Situation& situation) {
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane)
    receivers_[lane] = exchange_.supplier().receivers(lane);
  choose_home(situation);
  set_bids(situation);
}

void Bidder::choose_home(const Situation& situation) {
  const auto busiest = static_cast<wire::Lane>(std::ranges::max_element(receivers_) - receivers_.begin());
  if (receivers_[busiest] > receivers_[home_] + 2) home_ = busiest;
  home_ = situation.duty.value_or(home_);
  policy_.set_home(home_);
}

void Bidder::set_bids(const Situation& situation) {
  if (policy_.is_relay()) return bids_.fill(wire::kHighestBid);

  // Beyond the hosts that a viewer may serve, more upload only makes it a little quicker.
  // Until the uplink is measured, which takes a supplier, it passes for an ordinary one.
  const double bookable =
      exchange_.uplink().unmeasured() ? kGuessedLanes : exchange_.supplier().bookable_lanes();

  const double fan_out = std::min<double>(bookable, tuning::kUrgentReceivers);

  // One that was shed tries for free places only, unless it has never had a picture: while an audience grows,
  // each newcomer would outbid it.
  has_played_ = has_played_ || situation.playing;
  const bool entitled = situation.admission == Admission::State::kWatching ||
                        (situation.admission == Admission::State::kTrying && !has_played_);
  const int seniority = is_senior(situation, entitled, bookable) ? tuning::kPlayingBid : 0;
  const double giving = leaf_bid(static_cast<int>(bookable)) - tuning::kPlayingBid;
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    const double worth = policy_.at_home_in(lane) ? 10 * fan_out + std::min(bookable - fan_out, 20.0) : 0;
    const double use = std::max({worth, 10.0 * receivers_[lane], giving});
    // One that can pass nothing on bids less than a giver that no supplier believes yet.
    double bid = use >= 10 || giving > 0 ? seniority + use : std::max(seniority - 1, 0);
    // Even one that was shed comes before those, if it shares. It displaces nobody else, so they cannot take
    // turns.
    if (situation.admission == Admission::State::kTrying && giving > 0)
      bid = std::max<double>(bid, tuning::kPlayingBid);
    if (situation.bids_as_leaf) bid = std::min<double>(bid, tuning::kRelayBid - 1);
    // One that is leaving makes way, so that its receivers can take its place before it goes.
    bids_[lane] = policy_.retired() ? 0 : static_cast<wire::Bid>(std::min<double>(bid, wire::kHighestBid));
  }
}

}  // namespace mixcast
