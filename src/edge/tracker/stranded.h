#pragma once

#include <map>

#include "base/fair_share.h"

namespace mixcast::tracking {

// Finds the viewers who cannot reach the edges that they are referred to. They alone keep asking.
class Stranded {
 public:
  // For each request from a proven address that would be referred. Whether it had better be admitted.
  [[nodiscard]] bool note(Instant now, const Address& from) {
    const auto [entry, is_new] = askers_.try_emplace(from, Asker{now, now});
    Asker& asker = entry->second;
    if (const auto evicted = is_new ? places_.add(from, from) : std::nullopt) askers_.erase(*evicted);
    places_.touch(from);
    if (now - std::exchange(asker.last, now) > kLongestPause) asker.since = now;
    if (now - asker.since >= kPatience) asker.stays_until = now + kStay;
    return now < asker.stays_until;
  }

 private:
  static constexpr Duration kLongestPause = 3s;  // One that waits at a shard for the event asks less often.
  static constexpr Duration kPatience = 7s;      // Three referrals.
  static constexpr Duration kStay = 5min;        // Then it tries the edges again.

  struct Asker {
    Instant since;
    Instant last;
    Instant stays_until = kLongAgo;
  };

  std::map<Address, Asker> askers_;
  FairTable<Address> places_{16'384};
};

}  // namespace mixcast::tracking
