#pragma once

#include <atomic>
#include <thread>

#include "base/ids.h"
#include "base/term.h"
#include "origin/failover/host/etcd.h"

namespace mixcast::standby {

// Passes "Begin the next event" from one server's control room to its partners. Servers that have ended an
// event no longer talk to each other, so a key in etcd has the highest term of the event that is to be
// followed.
class NextEvent {
 public:
  // As an event begins. What the key says then is an order that has been obeyed. Without etcd it does
  // nothing.
  NextEvent(EtcdConfig etcd, const ChannelId& channel);

  // Whether a partner has begun the event after the one which reached that term. It does not block.
  [[nodiscard]] bool is_ordered(Term term) const { return ordered_after_ >= std::int64_t{term}; }
  // It blocks for about two calls to etcd.
  Result<> order(Term term) const;

 private:
  void watch(const std::stop_token& stop);

  EtcdConfig etcd_;
  std::string key_;
  std::atomic<std::int64_t> ordered_after_ = -1;
  std::jthread watcher_;
};

}  // namespace mixcast::standby
