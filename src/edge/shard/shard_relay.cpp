#include "edge/shard/shard_relay.h"

#include <numeric>

namespace mixcast {
namespace {

// Two, so that no lane hangs on one viewer.
constexpr int kRootsPerLane = 2;
constexpr int kSpareLinks = 128;
// Until the stream has been measured.
constexpr Rate kUsualStream = Rate::kbps(2500);

}  // namespace

EdgePolicy::EdgePolicy() : Policy({.auctions = wire::kLanes}) {}

Rooms EdgePolicy::rooms(Instant /*now*/, int /*auction*/, const Capacity& capacity) const {
  if (retired_) return {};
  const double alone = capacity.lanes_when_calm * tuning::kUrgentBookable / wire::kLanes;
  // No rung is left without a root.
  const auto urgent = static_cast<int>(std::max(alone * (1 - taken_), std::min(alone, 1.0)));
  return {{std::min(kRootsPerLane, urgent), INT_MAX}, {urgent, INT_MAX}};
}

Handicap EdgePolicy::handicap(const Neighbor& /*bidder*/, const Credit& /*credit*/, wire::Lane /*lane*/,
                              const Feed& /*feed*/) const {
  return {};
}

Policy::Ruling EdgePolicy::rule_on(Instant /*now*/, const Neighbor& /*bidder*/,
                                   const wire::StandingOrder& /*order*/, const Auction& /*auction*/) {
  return {.refused = retired_};
}

ShardRelay::Source::Source(const ShardRelay& relay, Rung rung)
    : neighbors(relay.table_, rung),
      exchange(relay.channel_.crypto, neighbors, store, policy,
               {.known_uplink = relay.uplink_, .egress = relay.egress_, .is_edge = true}, relay.seed_) {}

double ShardRelay::Source::booked_share() const {
  int fullest = 0;
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane)
    fullest = std::max(fullest, exchange.supplier().receivers(lane));
  return fullest * wire::kLanes / std::max(exchange.supplier().lanes() * tuning::kUrgentBookable, 1.0);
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
  add_rungs_up_to(kWholeStream);
}

void ShardRelay::set_event(const EventState& event) {
  const bool has_new_keys =
      !event_ || !event_->secrets || event_->beacon.beacon.tickets != event.beacon.beacon.tickets;
  if (event.secrets && has_new_keys) {
    pass_ = ticket::sign_pass(channel_.crypto, event.secrets->passes(), id(),
                              {static_cast<std::uint64_t>(id()), ticket::kForever, ticket::kForever});
  }
  event_ = event;
  add_rungs_up_to(event.level.ladder.size());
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
  source.exchange.release(now, *held);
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
  std::array<double, kMaxRungs + 1> shares{};
  std::ranges::transform(rungs_, shares.begin(), &Source::booked_share);
  const double booked = std::accumulate(shares.begin(), shares.end(), 0.0);
  const Rung top = has_one_quality_ || rungs_.size() == 1 ? kWholeStream : kTopRung;
  for (Source& source : rungs_) {
    source.policy.set_taken(booked - shares[source.neighbors.rung()]);
    source.exchange.set_measures(source.neighbors.rung() == top);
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

std::optional<Transmit> ShardRelay::poll_transmit(Instant now, ByteSpan buffer) {
  std::optional<Transmit> transmit;
  for (std::size_t tried = 0; !transmit && tried < rungs_.size(); ++tried)
    transmit = rungs_[turn_++ % rungs_.size()].exchange.poll_transmit(now, buffer);
  return transmit;
}

Instant ShardRelay::next_wakeup() const {
  Instant next = next_tick_;
  for (const Source& source : rungs_) next = std::min(next, source.exchange.next_push());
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

Rate ShardRelay::booked_rate() const {
  double kbps = 0;
  for (const Source& source : rungs_)
    kbps += viewer_rate(source.neighbors.rung()).to_kbps() * source.exchange.supplier().booked();
  return Rate::kbps(kbps / wire::kLanes);
}

Rate ShardRelay::viewer_rate(Rung rung) const {
  const Store& store = rungs_[rung].store;
  return lane_rate(store.stream_rate() > Rate{} ? store.stream_rate() : kUsualStream, store.interval()) *
         wire::kLanes;
}

}  // namespace mixcast
