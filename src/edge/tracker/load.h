#pragma once

#include "base/fair_share.h"

namespace mixcast::tracking {

// How hard pressed a tracker is, and what it gives up first.
//
// Three things run out. The mesh takes only so many joiners a second. The tracker's uplink is small, so
// members that ask again are slowed down. And its core sends only so many datagrams: when answers begin to
// lag it makes fewer introductions, and at last it refuses joiners, which costs one datagram each.
class Load {
 public:
  explicit Load(int joins_per_second) : joins_(joins_per_second, 1s, kJoinsPerSecondOfSite) {}

  // `lag` is how long this request and its answer wait in all.
  void note_request(Instant now, Duration lag);
  // A member that asked again has cost `bytes`.
  void note_repeat(Instant now, std::size_t bytes, int viewers);
  // A browser was sent to so many others, and will call them by way of us.
  void note_calls(Instant now, int calls, int viewers);
  // All that leaves our port while most viewers are browsers, with what their channels add.
  void note_sent(Instant now, std::size_t bytes, int viewers);
  [[nodiscard]] bool take_join(Instant now, const Address& from) { return joins_.take(now, from); }

  // Whether a joiner should bother to echo its cookie.
  [[nodiscard]] bool welcomes(Instant now) const;
  [[nodiscard]] std::size_t batch_size(Instant now, bool repeat) const;
  [[nodiscard]] int most_introductions(Instant now) const;
  [[nodiscard]] Duration gap_between_asks(Instant now) const;
  [[nodiscard]] static Duration heartbeat(int viewers);

  // A call costs our uplink as much as four whole batches. So a crowd of browsers gets only enough of them
  // to find the rest through each other, and is heard from less often.
  [[nodiscard]] std::size_t browser_batch_size(Instant now, bool repeat) const;
  [[nodiscard]] Duration browser_gap(Instant now) const;
  [[nodiscard]] static Duration browser_heartbeat(int viewers);
  // Between a viewer's statements. A browser's costs us three times a native one's: a copy for each sibling,
  // and its channel's headers.
  [[nodiscard]] static Duration statement_period(int viewers, int browsers);

  // A line that overflows makes every handshake repeat itself, and never drains again. So from two thirds of
  // the least line on, all that no joiner waits for gives way.
  [[nodiscard]] bool line_is_short(Instant now) const;
  // A heartbeat or a statement's period, then. It shrinks again slowly, since those who were told the long
  // one are judged by it.
  [[nodiscard]] Duration stretched(Instant now, Duration period) const;

 private:
  // As many as a site may have members.
  static constexpr double kJoinsPerSecondOfSite = 1000;

  FairRate joins_;
  TokenBucket repeat_bytes_;
  TokenBucket call_bytes_;
  TokenBucket line_;
  Instant line_short_ = kLongAgo;
  TokenBucket light_traffic_;
  Duration lag_{};
};

}  // namespace mixcast::tracking
