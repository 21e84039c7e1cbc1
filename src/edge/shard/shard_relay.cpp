#include "edge/shard/shard_relay.h"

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
  const auto urgent = static_cast<int>(capacity.lanes_when_calm * tuning::kUrgentBookable / wire::kLanes);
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

ShardRelay::ShardRelay(Instant now, const Channel& channel, Rate uplink, int max_viewers, const Seed& seed)
    : channel_(channel),
      neighbors_(channel.crypto,
                 {.channel = channel.id, .max_links = max_viewers + kSpareLinks, .serves_carriers = true},
                 INT_MAX, channel.crypto.derive(seed, "links")),
      exchange_(channel.crypto, neighbors_, store_, policy_, {.known_uplink = uplink, .is_edge = true}, seed),
      next_tick_(now) {}

void ShardRelay::set_event(const EventState& event) {
  const bool has_new_keys =
      !event_ || !event_->secrets || event_->beacon.beacon.tickets != event.beacon.beacon.tickets;
  if (event.secrets && has_new_keys) {
    pass_ = ticket::sign_pass(channel_.crypto, event.secrets->passes(), id(),
                              {static_cast<std::uint64_t>(id()), ticket::kForever, ticket::kForever});
  }
  event_ = event;
}

void ShardRelay::add(Instant now, const Body& body, const std::optional<Signature>& seal) {
  if (!event_ || store_.find(body.header().id) != nullptr) return;
  HeldSegment* held = store_.add(now, channel_, body.header(), now - (event_->time(now) - body.born()));
  if (held == nullptr) return;
  held->set_body(body);
  if (seal) held->set_seals(seal_rows(channel_, *seal, body));
  store_.note_verified(now, *held);
  exchange_.release(now, *held);
}

// Until the event is known, so is not whether a caller needs a pass.
void ShardRelay::handle_datagram(Instant now, const Datagram& datagram) {
  if (!event_) return;
  wire::Packet packet;
  std::ignore = exchange_.receive(now, datagram, packet);
}

void ShardRelay::handle_wakeup(Instant now) {
  if (now < next_tick_) return;
  next_tick_ = now + tuning::kTick;
  if (event_)
    exchange_.set_credentials(event_->beacon.beacon.tickets, event_->secrets ? &pass_ : nullptr,
                              event_->time(now));
  store_.drop_expired(now);
  Feed feed{.path = {path_tag(id())}};
  if (store_.flowing(now)) feed.age = store_.decode_age();
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) exchange_.set_feed(lane, feed);
  exchange_.tick(now);
}

Rate ShardRelay::viewer_rate() const {
  return lane_rate(store_.stream_rate() > Rate{} ? store_.stream_rate() : kUsualStream, store_.interval()) *
         wire::kLanes;
}

}  // namespace mixcast
