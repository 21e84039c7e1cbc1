#pragma once

#include <map>

#include "base/address.h"
#include "origin/ingest/stage.h"

namespace mixcast::ingest {

// Tells a hot spare, which sent beside the publisher, from an encoder that began after the publisher's end.
class UdpSpares {
 public:
  // The publisher was heard after a datagram that `other` sent at `now`.
  void note_beside(const Address& other, Instant now) {
    std::erase_if(seen_, [now](const auto& spare) { return now - spare.second > kYieldAfterSilence; });
    if (seen_.size() < kMost || seen_.contains(other)) seen_[other] = now;
  }
  [[nodiscard]] bool ran_until(const Address& sender, Instant publishers_last) const {
    const auto spare = seen_.find(sender);
    return spare != seen_.end() && publishers_last - spare->second <= kYieldAfterSilence;
  }
  [[nodiscard]] bool any_ran_until(Instant publishers_last) const {
    return std::ranges::any_of(seen_,
                               [&](const auto& spare) { return ran_until(spare.first, publishers_last); });
  }
  void forget(const Address& sender) { seen_.erase(sender); }

 private:
  static constexpr std::size_t kMost = 64;

  std::map<Address, Instant> seen_;
};

}  // namespace mixcast::ingest
