#include "edge/shard/shard_relay.h"

#include <cmath>
#include <set>

namespace mixcast {
namespace {

// Two, so that no lane hangs on one viewer.
constexpr int kRootsPerLane = 2;
// But only one if a ladder's roots would take more of the uplink than this: a small edge needs it for faults.
constexpr double kMostForRoots = 0.2;
constexpr double kMostBooked = 0.9;  // Of the uplink.
// Of the uplink. A line that is filled to the brim keeps the queue of each burst, and roots would wait in it.
constexpr double kForBursts = 0.08;
// DTLS, SCTP and its acknowledgements, statuses and repairs.
constexpr double kChannelOverhead = 1.12;
// Until the stream has been measured.
constexpr Rate kUsualStream = Rate::kbps(2500);

}  // namespace

// Its places are served strictly by rank: relays, captive viewers, and then borrowers. If roots shared the
// others' queue, an overload would make the whole mesh late, and send all of it to the edge.
EdgePolicy::EdgePolicy()
    : Policy({.auctions = wire::kLanes, .head_start = kMaxDelay, .trains = true, .feeds_roots = true}) {}

Rooms EdgePolicy::rooms(Instant /*now*/, int /*auction*/, const Capacity& /*capacity*/) const {
  if (retired_) return {};
  // No rung is left without a root.
  const int urgent = std::max(room_, 1);
  return {{std::min(roots_, urgent), INT_MAX}, {urgent, INT_MAX}};
}

Handicap EdgePolicy::handicap(const Neighbor& bidder, const Credit& /*credit*/, wire::Lane /*lane*/,
                              const Feed& /*feed*/) const {
  return {.leaf = bidder.offer.captive ? -kCaptiveBonus : 0, .relay = -kRelayPrecedence};
}

// The last of it is for those who have nobody else, and those on whom several others hang.
bool EdgePolicy::offers_urgent_room(const Neighbor& to) const {
  if (must_wait(to) || (!takes_receivers_ && to.served_lanes == 0)) return false;
  const auto is_top = [](const wire::Offer::LaneOffer& lane) {
    return lane.price >= tuning::kRelayBid && lane.price < UINT8_MAX;
  };
  return lends_ || to.offer.captive || std::ranges::any_of(to.offer.lanes, is_top);
}

// A picture that no lanes follow would stop again.
bool EdgePolicy::starts(const Neighbor& joiner) const {
  return joiner.served_lanes != 0 || (!full_ && offers_urgent_room(joiner));
}

Policy::Ruling EdgePolicy::rule_on(Instant /*now*/, const Neighbor& bidder, const wire::StandingOrder& order,
                                   const Auction& /*auction*/) {
  return {.refused = retired_ || (must_wait(bidder) && order.bid < tuning::kRelayBid)};
}

bool EdgePolicy::must_wait(const Neighbor& viewer) const {
  return !takes_joiners_ && !viewer.offer.plays && viewer.served_lanes == 0;
}

ShardRelay::Source::Source(const ShardRelay& relay, Rung rung)
    : neighbors(relay.table_, rung),
      exchange(relay.channel_.crypto, neighbors, store, policy,
               {.known_uplink = relay.uplink_, .egress = relay.egress_, .is_edge = true}, relay.seed_) {}

Lending::Load ShardRelay::Source::load() const {
  const Rate stream = store.stream_rate() > Rate{} ? store.stream_rate() : kUsualStream;
  Lending::Load load{.stream = lane_rate(stream, store.interval()) * (wire::kLanes * kChannelOverhead)};
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    for (const Auction::Place& place : exchange.supplier().auction(lane).places()) {
      const Neighbor* holder = neighbors.find(place.neighbor);
      if (holder == nullptr || place.ends() || !place.stays_in(lane)) continue;
      const bool is_root = place.standing == wire::Standing::kGranted;
      (holder->offer.captive ? load.captives : is_root ? load.roots : load.loans) += 1.0 / wire::kLanes;
    }
  }
  for (const Neighbor* each : neighbors.all())
    load.waiting_captives += each->offer.captive && !each->offer.plays && each->served_lanes == 0;
  return load;
}

ShardRelay::ShardRelay(Instant now, const Channel& channel, Rate uplink, int max_viewers, const Seed& seed)
    : channel_(channel),
      uplink_(uplink),
      seed_(seed),
      table_(std::make_shared<LinkTable>(
          channel.crypto,
          LinkConfig{.channel = channel.id, .max_links = max_viewers + kSpareLinks, .serves_carriers = true},
          INT_MAX, channel.crypto.derive(seed, "links"))),
      egress_(std::make_shared<Egress>(uplink, std::nullopt)),
      next_tick_(now) {
  loads_.fill({.stream = kUsualStream});
  add_rungs_up_to(kWholeStream);
}

void ShardRelay::set_event(const EventState& event) {
  if (event.secrets && event.secrets->passes().certificate != pass_.certificate) {
    pass_ = ticket::sign_pass(channel_.crypto, event.secrets->passes(), id(),
                              {static_cast<std::uint64_t>(id()), ticket::kForever, ticket::kForever});
  }
  event_ = event;
  add_rungs_up_to(event.level.ladder.size());
}

void ShardRelay::update_lending(Instant now, Rate streams, double stream_viewers, int viewers) {
  // If roots and captive viewers gave way to the streams, their shard would need streams too.
  const double spare_kbps = capacity().to_kbps() * kMostBooked - lending_.committed().to_kbps();
  const double yielded_kbps =
      std::min(streams.to_kbps() + capacity().to_kbps() * kForBursts, std::max(spare_kbps, 0.0));
  streams_ =
      Rate::kbps(std::min(stream_viewers * loads_[lending_.lent_rung()].stream.to_kbps(), yielded_kbps));
  beside_streams_ = Rate::kbps(yielded_kbps - streams_.to_kbps());
  std::set<PeerId> captives;
  for (const Source& source : rungs_) {
    for (const Neighbor* each : source.neighbors.all()) {
      if (each->offer.captive) captives.insert(each->peer);
    }
  }
  lending_.update(now, event_ ? event_->level : Level{},
                  {capacity(), streams, stream_viewers, static_cast<int>(captives.size()), viewers}, loads_);
}

void ShardRelay::add_rungs_up_to(Rung last) {
  while (rungs_.size() <= last) rungs_.emplace_back(*this, rungs_.size());
}

void ShardRelay::add(Instant now, const Body& body, const std::optional<Signature>& seal) {
  add_rungs_up_to(body.rung());
  has_one_quality_ = body.rung() == kWholeStream;
  Source& source = rungs_[body.rung()];
  if (!event_ || source.store.find(body.header().id) != nullptr) return;
  const Channel channel = channel_.in(body.rung());
  HeldSegment* held = source.store.add(now, channel, body.header(), now - (event_->time(now) - body.born()));
  if (held == nullptr) return;
  held->set_body(body);
  if (seal) held->set_seals(seal_rows(channel, *seal, body));
  source.store.note_verified(now, *held);
  // The web server sends it at once, past the pacer. Its keyframes fill the line just when ours do.
  if (body.rung() == lending_.lent_rung() && body.stream_rate() > Rate{})
    egress_->uplink.yield(now, streams_.bytes_in(body.stream_rate().time_for(body.size())));
  source.exchange.release(now, *held);
}

void ShardRelay::set_takes_receivers(bool takes) {
  for (Source& source : rungs_) source.policy.set_takes_receivers(takes);
}

void ShardRelay::retire() {
  for (Source& source : rungs_) source.policy.retire();
}

void ShardRelay::leave() {
  for (Source& source : rungs_) source.exchange.leave();
}

// Until the event is known, so is not whether a caller needs a pass.
void ShardRelay::handle_datagram(Instant now, const Datagram& datagram) {
  if (!event_) return;
  const Rung rung = rung_of(datagram).value_or(kWholeStream);
  wire::Packet packet;
  std::ignore = rungs_[rung < rungs_.size() ? rung : kWholeStream].exchange.receive(now, datagram, packet);
}

void ShardRelay::handle_wakeup(Instant now) {
  if (now < next_tick_) return;
  next_tick_ = now + tuning::kTick;
  egress_->uplink.yield(now, beside_streams_.bytes_in(tuning::kTick));
  for (const Source& source : rungs_) loads_[source.neighbors.rung()] = source.load();
  const Rung top = has_one_quality_ || rungs_.size() == 1 ? kWholeStream : kTopRung;
  double ladder_kbps = 0;
  for (Rung rung = kTopRung; top == kTopRung && rung < rungs_.size(); ++rung)
    ladder_kbps += loads_[rung].stream.to_kbps();
  const bool is_small = kRootsPerLane * ladder_kbps > kMostForRoots * uplink_.to_kbps();
  for (Source& source : rungs_) {
    const Rung rung = source.neighbors.rung();
    const int more =
        rung > kTopRung ? roots_of_lower_rung(source.neighbors.size(), loads_[rung], uplink_) : 0;
    source.policy.set_roots(std::max(is_small ? 1 : kRootsPerLane, more));
    const Lending::Load& load = loads_[rung];
    const double allowance = std::round(lending_.allowance(rung, loads_));
    source.policy.set_room(static_cast<int>(allowance),
                           allowance <= std::round(load.roots + load.captives + load.loans));
    source.policy.set_takes_joiners(lending_.takes_joiners(loads_));
    source.policy.set_lends(lending_.lends(loads_));
    source.exchange.set_measures(rung == top);
    tick(now, source);
  }
}

void ShardRelay::tick(Instant now, Source& source) {
  if (event_)
    source.exchange.set_credentials(event_->beacon.beacon.tickets, event_->secrets ? &pass_ : nullptr,
                                    event_->time(now));
  source.store.drop_expired(now);
  Feed feed{.path = {path_tag(id())}};
  if (source.store.flowing(now)) feed.age = source.store.decode_age();
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) source.exchange.set_feed(lane, feed);
  source.exchange.tick(now);
}

// They wait neither for another rung's repairs, nor for the time that is left to the web server. Otherwise a
// full edge makes every keyframe late for its whole shard, which then asks for more (journal/a-full-edge.md).
std::optional<Transmit> ShardRelay::poll_roots(Instant now, ByteSpan buffer) {
  for (auto source = rungs_.rbegin(); source != rungs_.rend() && roots_pacer_.may_send(now); ++source) {
    const auto transmit = source->exchange.poll_feed(now, buffer);
    if (!transmit) continue;
    roots_pacer_.note_sent(now, transmit->size + transmit->omitted + transmit->to.header_bytes(), capacity());
    return transmit;
  }
  return std::nullopt;
}

std::optional<Transmit> ShardRelay::poll_transmit(Instant now, ByteSpan buffer) {
  std::optional<Transmit> transmit = poll_roots(now, buffer);
  for (std::size_t tried = 0; !transmit && tried < rungs_.size(); ++tried)
    transmit = rungs_[turn_++ % rungs_.size()].exchange.poll_transmit(now, buffer);
  return transmit;
}

Instant ShardRelay::next_wakeup() const {
  Instant next = next_tick_;
  for (const Source& source : rungs_) {
    next = std::min(next, source.exchange.next_push());
    if (source.exchange.feeds()) next = std::min(next, roots_pacer_.resume_at());
  }
  return next;
}

std::optional<tracking::Statement> ShardRelay::poll_statement(Instant now) {
  for (Source& source : rungs_) {
    auto statement = source.exchange.poll_statement(now, {});
    if (!statement) continue;
    statement->rung = source.neighbors.rung();
    return statement;
  }
  return std::nullopt;
}

int ShardRelay::booked_lanes() const {
  int lanes = 0;
  for (const Source& source : rungs_) lanes += source.exchange.supplier().booked();
  return lanes;
}

}  // namespace mixcast
