// How a viewer moves between the link's trackers and the shards of edges.
#include "protocol/tracking/client/tracker_client.h"

#include "base/trace.h"

namespace mixcast {

using namespace tracking;

// A shard shows a new list with about every second heartbeat, so this outlasts several losses.
constexpr Duration kListLifetime = 1min;
// For a channel to the link's tracker to open.
constexpr Duration kDoubt = 5s;

void TrackerClient::follow_referral(Instant now, TrackerSession& from, const Referral& referral) {
  if ((homing_ && homing_->is_moving(now)) || referral.shard == from.address()) return;
  if (!referrals_) referrals_ = std::make_unique<Referrals>();
  referrals_->seen_by_referrer = from.seen_as();
  if (!homing_) {
    referrals_->entry = sessions_;
    std::swap(from, sessions_.front());
    homing_ = std::make_unique<Homing>(now, sessions_, Random{random_.next()});
  }
  if (referral.shard) referrals_->shard = referral.shard;
  // A channel to each would cost a browser too much. Its page has tried the edges by HTTP.
  const auto rivals = std::span{referral.others}.first(reaches_browsers_ ? 0 : referral.others.size());
  referral.shard ? homing_->move_to(now, sessions_, *referral.shard, rivals)
                 : homing_->go_back(now, sessions_);
  wanting_ = true;
  may_ask_ = now;
  asks_ = 1;
  last_ask_ = now;
  echo_asks_ = false;
  sessions_.back().ask_for_candidates();
}

void TrackerClient::move_to_backup(Instant now) {
  if (!homing_ || backup() == nullptr || sessions_.empty() || leaving_) return;
  follow_referral(now, sessions_.front(), {.shard = backup()->address()});
  reschedule(now);
}

bool TrackerClient::take_edge_list(Instant now, const Address& shard, const EdgeList& list) {
  // The list speaks only for our home, and not for a shard that has sent us on to a listed one.
  if (!referrals_ || !referrals_->edge || referrals_->edge->address != shard ||
      list.issued <= referrals_->vouched)
    return true;
  if (!lists(*crypto_, list, shard) || !is_authentic(*crypto_, channel_, list)) return false;
  referrals_->vouched = list.issued;
  if (event_time(now) < list.issued + kListLifetime) referrals_->doubted_until = kLongAgo;
  return true;
}

// A revoked edge may have been altered to keep its viewers. It cannot hold our clock back, since births move
// it on. If the link's trackers do not answer, they may be why there is no new list, and we stay.
void TrackerClient::check_edge(Instant now) {
  const auto clock = event_time(now);
  if (!referrals_ || !homing_ || !clock) return;
  if (!referrals_->vouched) referrals_->vouched = clock;
  if (*clock - *referrals_->vouched < kListLifetime) return;
  referrals_->vouched = clock;
  referrals_->doubted_until = now + kDoubt;
  homing_->try_another(now, sessions_);
}

void TrackerClient::note_shard(const Address& shard, const Reply& reply) {
  if (referrals_->shard != shard) MIXCAST_TRACE("shard.joined", {"address", shard});
  referrals_->edge = Contact{shard, *reply.shard_relay};
  referrals_->shard = shard;
  referrals_->in_house = reply.in_house;
  if (backup() && backup()->address() == shard) referrals_->backup.reset();
  if (reply.backup && (!backup() || backup()->address() != reply.backup))
    referrals_->backup.emplace(*reply.backup, static_cast<std::uint32_t>(random_.next()));
  if (homing_) homing_->note_shard(shard, backup() ? std::optional{backup()->address()} : std::nullopt);
}

// The shard that we have left would count us for some more heartbeats. It is told only once another tracker
// has admitted us, since we may yet be sent back to it.
void TrackerClient::note_membership(Instant now, const Address& tracker, bool is_shard) {
  if (sessions_.size() != 1 || sessions_.front().address() != tracker || !sessions_.front().admitted())
    return;
  const auto old = std::exchange(referrals_->membership, std::nullopt);
  if (old && old->address() != tracker && now < old->seated_until()) own_extras().goodbyes.push_back(*old);
  if (is_shard) referrals_->membership = sessions_.front();
}

void TrackerClient::note_home(Instant now, const Address& tracker, const Reply& reply) {
  if (reply.shard_relay && !referrals_) referrals_ = std::make_unique<Referrals>();
  if (referrals_ && referrals_->is_entry(tracker)) {
    referrals_->vouched = event_time(now);
    referrals_->doubted_until = kLongAgo;
  }
  if (!referrals_ || (homing_ && homing_->is_moving(now))) return;
  note_membership(now, tracker, reply.shard_relay.has_value());
  if (reply.shard_relay) {
    note_shard(tracker, reply);
    if (const auto before = reply.seen_as ? std::exchange(referrals_->seen_by_referrer, {}) : std::nullopt)
      referrals_->seen_at_other_ports =
          before->ip == reply.seen_as->ip && before->port != reply.seen_as->port;
  } else if (reply.proven && reply.refusal == Refusal::kNone && referrals_->is_entry(tracker)) {
    // No edge has room, so we join the origin's own mesh. There a native viewer talks to every tracker.
    if (!reaches_browsers_ && homing_) {
      for (const TrackerSession& other : referrals_->entry) {
        if (std::ranges::count(sessions_, other.address(), &TrackerSession::address) == 0)
          sessions_.push_back(other);
      }
      homing_.reset();
    }
    referrals_.reset();
  }
}

}  // namespace mixcast
