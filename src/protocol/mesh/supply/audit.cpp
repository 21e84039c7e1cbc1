#include "protocol/mesh/supply/audit.h"

#include "base/trace.h"
#include "protocol/mesh/neighbors/poll.h"

namespace mixcast {
namespace {

constexpr Duration kRound = 100ms;
constexpr Duration kAnswerWait = 500ms;
constexpr Duration kWariness = 2min;
// Added to the offers of a stranger that is not known to give, so that one that is comes first.
constexpr Duration kUnproven = 50ms;
// Fewer starve at the origin in any small event on poor lines.
constexpr int kCrowd = 3;
// Between statements. A trial waits for those, and browsers and large audiences make theirs less often.
constexpr Duration kUsualPeriod = 2s;

}  // namespace

void Audit::tick(Instant now, Neighborhood& neighbors, bool flowing, int free_places) {
  if (now - round_ < kRound && books_.answered() <= round_) return;
  const Duration elapsed = std::min(now - std::exchange(round_, now), 2 * kRound);
  scarce_ = neighbors.size() >= tuning::kFewestNeighbors && free_places < 2 * wire::kLanes;
  cheats_about_ = polled_cheats(neighbors.all());
  if (relays_ && flowing && count_starving(now, neighbors.all()) >= kCrowd) trials_.note_starving(now);
  // Without the trackers nobody could be vouched for.
  const bool in_session = flowing && now - books_.answered() < books_.period();
  for (const Neighbor* neighbor : neighbors.all()) {
    const bool was_rationed = credits_[*neighbor].rationed;
    const bool was_believed = credits_[*neighbor].ceiling > tuning::kPlayingBid;
    assess(now, *neighbor, neighbors.contact(*neighbor).address, in_session ? elapsed : 0ms);
    if (relays_ && was_believed && credits_[*neighbor].ceiling <= tuning::kPlayingBid) {
      const auto& verdict = books_.record(*neighbor).verdict;
      MIXCAST_TRACE("trial.failed", {"peer", neighbor->peer}, {"given", credits_[*neighbor].given},
                    {"lanes", neighbor->served_lanes}, {"famine", verdict && verdict->insider});
    }
    if (credits_[*neighbor].rationed == was_rationed) continue;
    MIXCAST_TRACE("credit.changed", {"peer", neighbor->peer}, {"given", credits_[*neighbor].given},
                  {"rationed", !was_rationed});
  }
  for (wire::Lane lane = 0; lane < wire::kLanes && wary(now); ++lane)
    median_offers_[lane] = median_offer(lane, neighbors.all());
  trials_.forget_old(now);
}

void Audit::assess(Instant now, const Neighbor& neighbor, const Address& address, Duration on_trial) {
  Credit& credit = credits_[neighbor] = {};
  const Books::Record& record = books_.record(neighbor);
  const auto& verdict = record.verdict;
  credit.feeder = relays_ && verdict && verdict->feeder;
  credit.appointed = credit.feeder || (relays_ && std::ranges::count(*relays_, address.ip, &Address::ip) > 0);
  credit.captive = !is_on(Rule::kLedger);
  if (credit.appointed || !is_on(Rule::kLedger)) return;
  credit.given = verdict ? verdict->given : wary(now) ? 0 : tuning::kReceivers;
  if (!verdict && wary(now) && now - record.listed > kAnswerWait) books_.inquire(neighbor, now);
  // A symmetric NAT shows each host another port. So do connections, but no captive has a windowed path.
  const auto elsewhere = [&](std::uint16_t port) { return port != 0 && port != address.port; };
  credit.captive = neighbor.traits.window == 0 && std::ranges::any_of(record.ports, elsewhere);
  if (relays_) {
    credit.vouched = verdict ? verdict->lanes & neighbor.served_lanes : 0;
    const Contact host{address, verdict ? neighbor.peer : PeerId{}};
    // One who is left out has used up its trial by waiting for a place.
    if (verdict && verdict->outsider && !verdict->insider && neighbor.served_lanes == 0)
      trials_.renew(host, credit);
    const auto slowness = std::max<std::int64_t>((books_.period() + kUsualPeriod / 2) / kUsualPeriod, 1);
    trials_.review(now, host, neighbor.served_lanes != 0, on_trial / slowness, credit);
    if (verdict && verdict->insider) credit.ceiling = tuning::kPlayingBid;
    // Accomplices have only six votes each to hand round. With credit for growth they would outbid real hubs,
    // and hold a lane through one trial after another.
    if (wary(now))
      credit.ceiling = std::min<int>(credit.ceiling, std::max(10 * credit.given, tuning::kRelayBid));
    return;
  }
  if (scarce_ && wary(now) && credit.given == 0) credit.most_lanes = now < caught_ + kWariness ? 1 : 2;
  if (verdict && verdict->overdrawn) hold_to_word(now, neighbor, record);
}

wire::Offer Audit::believed(Instant now, const Neighbor& from, wire::Offer offer) {
  std::ranges::transform(offer.lanes, dockets_[from].offered.begin(), &wire::Offer::LaneOffer::age);
  const Books::Record& record = books_.record(from);
  if (offer.captive && record.ports[0] == 0 && now - record.listed > kAnswerWait) books_.inquire(from, now);
  offer.captive = offer.captive && credits_[from].captive;
  if (!wary(now) || from.path.has_delivered()) return offer;
  const auto& verdict = record.verdict;
  const Duration doubt = verdict && verdict->given > 0 ? 0ms : kUnproven;
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    if (auto& age = offer.lanes[lane].age) age = std::max(*age, median_offers_[lane]) + doubt;
  }
  offer.room = std::min<int>(offer.room, 1);
  offer.urgent_room = std::min<int>(offer.urgent_room, 1);
  return offer;
}

void Audit::note_cheat(Instant now) { cheated_until_ = now + kWariness; }

void Audit::note_pushed(Instant now, const Neighbor& to, Duration share) {
  books_.note_pushed(to, share);
  if (const auto& verdict = books_.record(to).verdict; verdict && verdict->overdrawn)
    dockets_[to].ration.note_pushed(now, share, to.served_lanes);
}

bool Audit::allows_extras(Instant now, const Neighbor& neighbor) {
  return !credits()[neighbor].rationed || dockets_[neighbor].ration.allows_extras(now, neighbor.served_lanes);
}

void Audit::hold_to_word(Instant now, const Neighbor& neighbor, const Books::Record& record) {
  Docket& docket = dockets_[neighbor];
  Credit& credit = credits_[neighbor];
  // Suspects share one trust, or each new link would bring them a lane.
  const bool suspect = credit.given == 0 && (cheats_about_ || now < caught_ + kWariness);
  Instant& trusted_from = suspect ? takers_trusted_from_ : docket.trusted_from;
  // With no word of its own to hold it to, it keeps what it has until it is outbid.
  const bool unheard = record.verdict->unheard;
  const std::uint8_t named = unheard ? neighbor.served_lanes : record.verdict->lanes;
  const Ration::Standing standing{neighbor.served_lanes, named, record.asked, books_.period(), suspect};
  if (const auto ask_at = docket.ration.review(now, standing, trusted_from))
    books_.inquire(neighbor, *ask_at);
  const bool trusted = now >= trusted_from;
  if (trusted && !suspect) return;
  if (!trusted) note_cheat(caught_ = now);
  credit.rationed = true;
  if (credit.given == 0) credit.ceiling = 0;
  if (!unheard) docket.ration.limit_lanes(named, trusted, credit);
}

Duration Audit::median_offer(wire::Lane lane, std::span<const Neighbor* const> neighbors) {
  std::vector<Duration> ages;
  for (const Neighbor* neighbor : neighbors) {
    if (const auto age = dockets_[*neighbor].offered[lane]) ages.push_back(*age);
  }
  if (ages.empty()) return {};
  const auto median = ages.begin() + std::ssize(ages) / 2;
  std::ranges::nth_element(ages, median);
  return *median;
}

}  // namespace mixcast
