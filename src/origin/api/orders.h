#pragma once

#include <mutex>

#include "origin/failover/heartbeat.h"

namespace mixcast::api {

// What passes between the API and the origin's loop. Each order names the term that it is for, and lapses
// unless the loop takes it soon. So one that is late or repeated does nothing.
class Orders {
 public:
  // The loop turns a hundred times a second.
  static constexpr Duration kLongestTurn = 1s;
  static constexpr Duration kLife = 4s;

  void ask(Instant now, standby::Request request, Term term) {
    const std::scoped_lock lock{mutex_};
    order_ = {request, term, now};
  }
  // On each turn of the loop.
  [[nodiscard]] standby::Request take_request(Instant now, Term term) {
    const std::scoped_lock lock{mutex_};
    const bool is_new_term = std::exchange(term_, term) != term;
    if (std::exchange(turned_, now) < now - kLongestTurn || is_new_term) steady_since_ = now;
    const Order order = std::exchange(order_, {});
    return order.term == term && order.asked >= now - kLife ? order.request : standby::Request::kNone;
  }
  // Whether the loop has run in that term all the time. Otherwise nothing proves that an order had no effect.
  [[nodiscard]] bool has_kept_term(Term term, Instant from, Instant now) const {
    const std::scoped_lock lock{mutex_};
    return term_ == term && steady_since_ <= from && turned_ >= now - kLongestTurn;
  }

 private:
  struct Order {
    standby::Request request = standby::Request::kNone;
    Term term = 0;
    Instant asked;
  };

  mutable std::mutex mutex_;
  Order order_;
  Term term_ = 0;
  Instant turned_ = kLongAgo;
  Instant steady_since_ = kNever;
};

}  // namespace mixcast::api
