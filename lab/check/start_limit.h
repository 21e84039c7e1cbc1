#pragma once

#include "lab/check/moment.h"

namespace mixcast::lab {

// Promise 3's limit for a viewer that has never played: 15 s in a row with the origin and a tracker up.
// In overload and its aftermath the count stands still from each retry_later until its after_ms are over.
class StartLimit {
 public:
  explicit StartLimit(Duration free_since) : free_since_(free_since), counted_until_(free_since) {}

  // Before anything else at this moment.
  void advance(const Moment& now);
  void told_to_retry(const Moment& now, Duration after) { told_until_ = now.at + after; }

 private:
  void count_until(const Moment& now, Duration until);

  Duration free_since_;
  Duration counted_until_;
  Duration told_until_ = Duration::min();
  Duration waited_{};
  bool reported_ = false;
};

}  // namespace mixcast::lab
