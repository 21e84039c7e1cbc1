#include "mesh/demand/bidder.h"

#include "mesh/tuning.h"

namespace mixcast {
namespace {

// Nobody has wanted our home lane for this long, so another needs us more.
constexpr Duration kUnwanted = 6s;

// Of a viewer behind a symmetric NAT, which can reach only open hosts. It displaces any leaf there, since a
// leaf has the whole audience to turn to.
constexpr int kCaptiveBid = urgent_bid(leaf_bid(UINT8_MAX)) + 1;

// Those who play come first. A joiner that is kept waiting catches up with them, and sooner if it would give
// more than it takes.
bool is_senior(const Situation& situation, double bookable) {
  const Duration patience = bookable >= wire::kLanes ? tuning::kLongWait / 3 : tuning::kLongWait;
  return situation.playing ||
         (situation.admission == Admission::State::kWatching && situation.waited > patience);
}

}  // namespace

Bidder::Bidder(Exchange& exchange, Random& random)
    : exchange_(exchange), home_(static_cast<wire::Lane>(random.below(wire::kLanes))) {}

void Bidder::tick(Instant now, const Situation& situation, const std::function<Duration(wire::Lane)>& cost) {
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane)
    receivers_[lane] = exchange_.supplier.receivers(lane);
  choose_home(now, situation, cost);
  set_bids(situation);
}

void Bidder::choose_home(Instant now, const Situation& situation,
                         const std::function<Duration(wire::Lane)>& cost) {
  if (receivers_[home_] > 0 || home_served_ == kNever) home_served_ = now;
  const auto busiest = static_cast<wire::Lane>(std::ranges::max_element(receivers_) - receivers_.begin());
  if (situation.duty) {
    home_ = *situation.duty;
    home_served_ = now;
  } else if (receivers_[busiest] > receivers_[home_] + 2) {
    home_ = busiest;
  } else if (now - home_served_ > kUnwanted) {
    // The lane that reaches us last is the one that is short of upload around here.
    for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
      if (cost(lane) > cost(home_)) home_ = lane;
    }
    home_served_ = now;
  }
  exchange_.supplier.set_home(home_);
}

void Bidder::set_bids(const Situation& situation) {
  if (exchange_.supplier.is_relay()) return bids_.fill(wire::kHighestBid);

  // Beyond the hosts that a viewer may serve, more upload only makes it a little quicker.
  // Until the uplink is measured, which takes a supplier, it passes for an ordinary one.
  const double bookable =
      exchange_.uplink.unmeasured() ? tuning::kGuessedLanes : exchange_.supplier.bookable_lanes();

  const double fan_out = std::min<double>(bookable, tuning::kUrgentReceivers);

  const int seniority = is_senior(situation, bookable) ? tuning::kPlayingBid : 0;
  const double giving = leaf_bid(static_cast<int>(bookable)) - tuning::kPlayingBid;
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    const double worth =
        exchange_.supplier.at_home_in(lane) ? 10 * fan_out + std::min(bookable - fan_out, 20.0) : 0;
    // Behind a choked downlink, upload is worth nothing.
    const double use = exchange_.neighbors.choked() ? 0 : std::max({worth, 10.0 * receivers_[lane], giving});
    const double bid = std::max(seniority + use, situation.symmetric ? kCaptiveBid + giving / 2 : 0);
    // One that is leaving makes way, so that its receivers can take its place before it goes.
    bids_[lane] =
        exchange_.supplier.retired() ? 0 : static_cast<wire::Bid>(std::min<double>(bid, wire::kHighestBid));
  }
}

}  // namespace mixcast
