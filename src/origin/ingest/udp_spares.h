#pragma once

#include <map>

#include "base/address.h"
#include "origin/ingest/stage.h"

namespace mixcast::ingest {

// Tells a hot spare, which sent beside the publisher, from an encoder that began after the publisher's end.
class UdpSpares {
 public:
  // The publisher was heard at `now`, after a datagram of `other`.
  void note_beside(const Address& other, Instant now) {
    std::erase_if(seen_, [now](const auto& spare) { return now - spare.second > kYieldAfterSilence; });
    if (seen_.size() < kMost || seen_.contains(other)) seen_[other] = now;
  }
  [[nodiscard]] bool ran_until(const Address& sender, Instant publishers_last) const {
    const auto spare = seen_.find(sender);
    return spare != seen_.end() && publishers_last - spare->second <= kYieldAfterSilence;
  }

 private:
  static constexpr std::size_t kMost = 64;

  std::map<Address, Instant> seen_;
};

}  // namespace mixcast::ingest
