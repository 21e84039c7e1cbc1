#include "lab/hostile/takers.h"

#include "protocol/link/noise.h"

namespace mixcast::lab {
namespace {

// A new serial twice a second makes a refused order new again.
void order_too(wire::Status& status, wire::Lane lane) {
  if (std::ranges::count(status.orders, lane, &wire::StandingOrder::lane) > 0) return;
  status.orders.push_back({.lane = lane, .serial = static_cast<std::uint8_t>(status.holdings.newest / 16)});
}

Seed key_of(const Crypto& crypto, int member) { return crypto.derive({}, "gang " + std::to_string(member)); }

}  // namespace

bool Glutton::amend(Instant /*now*/, PeerId /*to*/, wire::Status& status) {
  newest_ = status.holdings.newest;
  status.holdings.bits = 0;
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) order_too(status, lane);
  for (wire::StandingOrder& order : status.orders) {
    order.bid = UINT8_MAX;
    order.urgent = true;
  }
  return true;
}

void Glutton::amend(Instant /*now*/, Bytes& notes) {
  if (newest_ != 0) append(notes, wire::RepairOrder{newest_, 16});
}

bool SlyGlutton::amend(Instant /*now*/, PeerId to, wire::Status& status) {
  status.offer = {};
  status.holdings.bits = 0;
  for (int step = 0; status.orders.size() < 2; ++step)
    order_too(status, (path_tag(to) + step) % wire::kLanes);
  for (wire::StandingOrder& order : status.orders) {
    order.bid = 30;
    order.urgent = true;
  }
  return true;
}

// Members vouch for each other in rings of six, and all for the first.
Seed Accomplice::choose_key(const Crypto& crypto, const ChannelId& channel, const Seed& /*seed*/) {
  const auto id_of = [&](int member) {
    return linking::Noise{crypto, channel, key_of(crypto, member)}.self();
  };
  const int ring = member_ - member_ % wire::kLanes;
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane)
    sources_[lane] = {id_of(ring + lane == member_ ? 0 : ring + lane), path_tag(id_of(0))};
  return key_of(crypto, member_);
}

bool Accomplice::amend(Instant /*now*/, tracking::Statement& statement) {
  statement.sources = sources_;
  return true;
}

Seed Clique::choose_key(const Crypto& crypto, const ChannelId& channel, const Seed& /*seed*/) {
  for (int member = 0; member < 100; ++member)
    members_.insert(linking::Noise{crypto, channel, key_of(crypto, member)}.self());
  return key_of(crypto, member_);
}

bool Clique::amend(Instant /*now*/, PeerId to, wire::Status& status) {
  if (members_.contains(to)) return true;
  for (wire::StandingOrder& order : status.orders) order.bid = UINT8_MAX;
  status.offer = {.plays = true};
  return true;
}

bool Slanderer::amend(Instant /*now*/, tracking::Statement& statement) {
  for (tracking::Dealing& dealing : statement.dealings) dealing.taken = 2s;
  return true;
}

}  // namespace mixcast::lab
