#include "mesh/supply/audit.h"

#include "mesh/tuning.h"

namespace mixcast {
namespace {

constexpr Duration kPeriod = 100ms;
// Time to win receivers, and for one of them to be heard.
constexpr Duration kTrial = 2500ms;
constexpr Duration kTrialRest = 2min;
constexpr Duration kVouching = 4s;
constexpr wire::Bid kLeaf = tuning::kPlayingBid;
// Too little to displace a strong receiver that is vouched for.
constexpr wire::Bid kTrialCredit = 130;
// A viewer has one home lane, and at most a few receivers in another. So its bids that nobody vouches
// for, from the highest down. A relay earns its lanes two at a time.
constexpr std::array<wire::Bid, wire::kLanes> kPlausible{
    wire::kHighestBid, kLeaf + 30, kLeaf, kLeaf, kLeaf, kLeaf};
constexpr std::size_t kMaxTrials = 1 << 16;

}  // namespace

void Audit::handle_sources(Instant now, const Neighbor& witness, const wire::Sources& sources,
                           const Neighborhood& neighbors) {
  const Address site = site_of(neighbors.contact(witness).address);
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    for (Neighbor* root : neighbors.tagged(sources.roots[lane])) {
      if ((root->served_lanes >> lane & 1) != 0 && site_of(neighbors.contact(*root).address) != site)
        root->vouched_until[lane] = now + kVouching;
    }
  }
}

void Audit::tick(Instant now, const Neighborhood& neighbors, bool flowing) {
  if (now < next_round_) return;
  next_round_ = now + kPeriod;
  for (Neighbor* neighbor : neighbors.all()) assess(now, *neighbor, neighbors, flowing);
  std::erase_if(trials_, [&](const auto& entry) { return now >= entry.second.forget_at; });
}

void Audit::assess(Instant now, Neighbor& neighbor, const Neighborhood& neighbors, bool flowing) {
  const Address& address = neighbors.contact(neighbor).address;
  neighbor.appointed = std::ranges::count(relays_, address.ip, &Address::ip) > 0;
  neighbor.credit = on_trial(now, neighbor, site_of(address), flowing) ? kTrialCredit : kLeaf;
}

bool Audit::on_trial(Instant now, const Neighbor& neighbor, const Address& site, bool flowing) {
  auto trial = trials_.find(site);
  if (trial == trials_.end()) {
    if (neighbor.served_lanes == 0 || trials_.size() == kMaxTrials) return neighbor.served_lanes == 0;
    trial = trials_.emplace(site, Trial{kTrial, now + kTrialRest}).first;
  }
  Duration& left = trial->second.left;
  // One that has done its job may begin anew in another lane.
  if (std::ranges::max(neighbor.vouched_until) > now) left = kTrial;
  if (neighbor.served_lanes != 0 && flowing) left -= kPeriod;
  return left > 0ms;
}

wire::Orders believed_orders(Instant now, const Neighbor& from, const wire::Status& status) {
  auto orders = status.orders;
  if (from.appointed) return orders;
  std::ranges::sort(orders, std::greater{}, [&](const auto& order) {
    return std::tuple{order.bid, from.served_lanes >> order.lane & 1, order.lane};
  });
  std::size_t unproven = 0;
  for (wire::StandingOrder& order : orders) {
    const bool vouched = now < from.vouched_until[order.lane];
    order.bid = std::min({order.bid, credit(now, from, order.lane), kPlausible[vouched ? 0 : unproven++]});
  }
  return orders;
}

wire::Bid credit(Instant now, const Neighbor& neighbor, wire::Lane lane) {
  return neighbor.appointed || now < neighbor.vouched_until[lane] ? wire::kHighestBid : neighbor.credit;
}

}  // namespace mixcast
