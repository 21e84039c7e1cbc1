#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/units.h"
#include "protocol/tracking/version.h"

namespace mixcast::tracking {

// Matches a tracker's answers to our requests. Trackers have no key: an answer is believed if it comes from
// the tracker's address and echoes our secret token. The echoed stamp says which request it answers.
class Matcher {
 public:
  explicit Matcher(std::uint32_t token) : token_(token) {}

  // The stamp for a request that leaves now.
  std::uint32_t stamp(Instant now) {
    ++requests_;
    last_sent_ = std::max(now, last_sent_ + 1us);
    return low_bits(last_sent_);
  }
  // When the answered request left, unless the answer is forged, repeated or overtaken.
  std::optional<Instant> match(std::uint32_t token, std::uint32_t stamp) {
    const Instant sent = last_sent_ - Duration{low_bits(last_sent_) - stamp};
    if (token != token_ || sent <= last_answered_ || last_sent_ - sent > kLongestTrip) return std::nullopt;
    return last_answered_ = sent;
  }
  // The version of an answer that we cannot read, unless it is forged.
  [[nodiscard]] std::optional<int> match_version(const ChannelId& channel, ByteView datagram) const {
    const auto other = other_version(channel, datagram);
    return other && other->token == token_ ? std::optional{other->version} : std::nullopt;
  }
  // True once in a few requests to a tracker that has never answered: it may be of version 1.
  bool take_version_1_turn() {
    return last_answered_ == kLongAgo && requests_ >= kUnanswered && std::exchange(requests_, 0) > 0;
  }

  [[nodiscard]] std::uint32_t token() const { return token_; }
  [[nodiscard]] Instant last_sent() const { return last_sent_; }
  // Whether the last request has had its answer.
  [[nodiscard]] bool answered() const { return last_answered_ == last_sent_; }

 private:
  static constexpr Duration kLongestTrip = 10s;
  static constexpr std::uint64_t kUnanswered = 6;
  static std::uint32_t low_bits(Instant at) {
    return static_cast<std::uint32_t>(at.time_since_epoch().count());
  }

  std::uint32_t token_;
  std::uint64_t requests_ = 0;
  Instant last_sent_ = kLongAgo;
  Instant last_answered_ = kLongAgo;
};

}  // namespace mixcast::tracking
