#pragma once

#include "protocol/tracking/matcher.h"
#include "protocol/tracking/messages.h"

namespace mixcast::tracking {

// The shard of another edge to which a viewer turns if its own dies. Its home names the address, and the
// backup itself tells its relay's id, in answer to a request that does not join.
class BackupShard {
 public:
  BackupShard(const Address& address, std::uint32_t token) : address_(address), matcher_(token) {}

  // Safe to call at any rate.
  void want_relay(Instant now) { asking_ = asking_ || now - matcher_.last_sent() >= kRetry; }
  [[nodiscard]] std::optional<Request> poll_request(Instant now) {
    if (!std::exchange(asking_, false)) return std::nullopt;
    return Request{.token = matcher_.token(), .sent_us = matcher_.stamp(now)};
  }
  // Whether it answers a request of ours.
  bool handle_reply(const Address& from, const Reply& reply) {
    if (from != address_ || !matcher_.match(reply.token, reply.sent_us)) return false;
    if (reply.shard_relay) relay_ = Contact{address_, *reply.shard_relay};
    return true;
  }

  [[nodiscard]] const Address& address() const { return address_; }
  [[nodiscard]] const std::optional<Contact>& relay() const { return relay_; }

 private:
  static constexpr Duration kRetry = 2s;

  Address address_;
  Matcher matcher_;
  std::optional<Contact> relay_;
  bool asking_ = false;
};

}  // namespace mixcast::tracking
