#pragma once

#include "protocol/tracking/messages.h"

namespace mixcast::tracking {

// The key to which an origin may seal the tickets' secrets for one tracker. Whoever reads that tracker's path
// can answer in its name, with a key of their own.
class TrackerKey {
 public:
  // Two of the tracker's own answers are due within this time.
  static constexpr Duration kUnopposed = 500ms;

  // From any answer that has our token, also a repeated one.
  void hear(Instant now, const Key& key);
  // Returns whether it has proved a new key.
  bool hear(const Crypto& crypto, const ChannelId& channel, const Key& key, const Vouch& vouch);

  // The last that was the only one to answer for kUnopposed. That keeps out whoever cannot silence the
  // tracker.
  [[nodiscard]] const std::optional<Key>& unopposed() const { return unopposed_; }
  // The last that a credential of the event has vouched for, unless that has expired or is revoked.
  [[nodiscard]] std::optional<Key> certified(EventTime wall_clock,
                                             std::span<const std::uint64_t> revoked) const;

 private:
  struct Certified {
    Key key{};
    std::uint64_t name = 0;
    EventTime expires;
  };

  std::optional<Key> latest_;
  Instant alone_since_;
  std::optional<Key> unopposed_;
  std::optional<Certified> certified_;
};

}  // namespace mixcast::tracking
