// How a viewer moves between the link's trackers and the shards of edges.
#include "protocol/tracking/client/tracker_client.h"

namespace mixcast {

using namespace tracking;

void TrackerClient::follow_referral(Instant now, TrackerSession& from, const Referral& referral) {
  if (homing_ && homing_->is_moving(now)) return;
  if (!referrals_) referrals_ = std::make_unique<Referrals>();
  referrals_->seen_by_referrer = from.seen_as();
  if (!homing_) {
    referrals_->entry = sessions_;
    std::swap(from, sessions_.front());
    homing_ = std::make_unique<Homing>(now, sessions_, Random{random_.next()});
  }
  if (referral.shard) referrals_->shard = referral.shard;
  referral.shard ? homing_->move_to(now, sessions_, *referral.shard) : homing_->go_back(now, sessions_);
  wanting_ = true;
  may_ask_ = now;
  asks_ = 1;
  last_ask_ = now;
  echo_asks_ = false;
  sessions_.back().ask_for_candidates();
}

void TrackerClient::note_home(Instant now, const Address& tracker, const Reply& reply) {
  if (reply.shard_relay && !referrals_) referrals_ = std::make_unique<Referrals>();
  if (!referrals_ || (homing_ && homing_->is_moving(now))) return;
  if (reply.shard_relay) {
    referrals_->edge = Contact{tracker, *reply.shard_relay};
    if (const auto before = reply.seen_as ? std::exchange(referrals_->seen_by_referrer, {}) : std::nullopt)
      referrals_->seen_at_other_ports =
          before->ip == reply.seen_as->ip && before->port != reply.seen_as->port;
  } else if (reply.proven && reply.refusal == Refusal::kNone) {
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
