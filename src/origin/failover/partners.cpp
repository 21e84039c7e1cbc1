#include "origin/failover/partners.h"

namespace mixcast::standby {
namespace {

constexpr std::size_t kMostQueued = 64;
constexpr Duration kRequestLife =
    1s;  // Two round trips, and less than `mixcast handover` waits after its last.

}  // namespace

Servers server_of(const Partner& partner, std::span<const Partner> partners, Term own_rank) {
  const auto before = static_cast<Term>(
      std::ranges::count_if(partners, [&](const Partner& each) { return each.address < partner.address; }));
  return server_of(before < own_rank ? before : before + 1);
}

Partners::Partners(const EventKey& event, MemberId self, const std::vector<Address>& addresses)
    : key_(partner_key(event, "heartbeats")), self_(self) {
  for (const Address& address : addresses) partners_.push_back({address});
}

void Partners::set_state(const State& state) {
  if (!state_ || state.role != state_->role || (state.acts() && state.heir != state_->heir) ||
      state.successor != state_->successor || state.wants_office != state_->wants_office ||
      state.is_ending != state_->is_ending || state.accepts != state_->accepts ||
      state.receipt.term != state_->receipt.term ||
      (state.receipt.last != state_->receipt.last && !state.acts()))
    next_round_ = kLongAgo;
  state_ = state;
}

void Partners::handle_datagram(Instant now, const Datagram& datagram) {
  const auto heartbeat = decode(key_, datagram.bytes);
  if (const auto other = heartbeat ? std::nullopt : version_mismatch(key_, datagram.bytes)) {
    const auto partner = std::ranges::find(partners_, datagram.from, &Partner::address);
    if (partner != partners_.end())
      std::tie(partner->other_version, partner->other_version_heard) = std::pair{*other, now};
  }
  if (!state_ || !heartbeat || heartbeat->sender == self_) return;
  if (!heartbeat->answer && outbox_.size() < kMostQueued)
    outbox_.push_back({datagram.from, {.answer = true, .stamp = heartbeat->stamp}});
  // One that is replayed, or waited in the socket while we were frozen, has been reported as refused.
  if (heartbeat->request != Request::kNone && heartbeat->state.highest_term == state_->highest_term &&
      now - datagram.arrived < kSilence &&
      stamp_of(now) - heartbeat->stamp < std::uint64_t{kRequestLife.count()})
    request_ = heartbeat->request;

  const bool fresh = heartbeat->answer && stamp_of(now) - heartbeat->stamp < std::uint64_t{kSilence.count()};
  for (Partner& partner : partners_) {
    if (fresh && partner.address == datagram.from) {
      if (partner.id != heartbeat->sender) partner = {partner.address, heartbeat->sender};
      if (now - std::exchange(partner.answered, now) > kHeartbeatPeriod * 7 / 2) partner.steady_since = now;
    }
    if (partner.id != heartbeat->sender || heartbeat->serial <= partner.serial) continue;
    partner.serial = heartbeat->serial;
    if (partner.state.head.event != heartbeat->state.head.event) partner.heard_before_end = false;
    partner.state = heartbeat->state;
    partner.heard_before_end |= !partner.state.wants_end && partner.state.role != Role::kEnded;
  }
}

std::optional<Transmit> Partners::poll_transmit(Instant now, ByteSpan buffer) {
  if (state_ && now >= next_round_) {
    next_round_ = now + kHeartbeatPeriod;
    for (const Partner& partner : partners_) outbox_.push_back({partner.address, {.stamp = stamp_of(now)}});
  }
  if (outbox_.empty()) return std::nullopt;
  auto [to, heartbeat] = outbox_.front();
  outbox_.pop_front();
  heartbeat.sender = self_;
  heartbeat.serial = serial_ = std::max<std::uint64_t>(serial_ + 1, now.time_since_epoch().count());
  heartbeat.state = *state_;
  return Transmit{.to = to, .size = encode(key_, heartbeat, buffer)};
}

// The id makes it useless to any other process.
std::uint64_t Partners::stamp_of(Instant time) const {
  return static_cast<std::uint64_t>(self_) + static_cast<std::uint64_t>(time.time_since_epoch().count());
}

}  // namespace mixcast::standby
