#pragma once

#include <vector>

#include "protocol/transport/guard.h"
#include "protocol/transport/overflow_detector.h"

namespace mixcast {

// A Guard for each link, and one for all of them. A dozen links that each behave like TCP would still take
// most of an uplink, so overflows that most of the traffic meets count against the whole.
class Guards {
 public:
  explicit Guards(std::size_t links) : links_(links) {}

  // For a new link in that slot.
  void reset(std::size_t link) { links_[link] = {}; }
  void note_sent(std::size_t link, std::size_t bytes);
  // `missing` is the low bits of a running count, and replaces the report's `lost`. `may_be_ours`: nothing
  // else makes this link yield on our uplink, and the receiver does not blame its own downlink.
  void note_report(Instant now, std::size_t link, std::uint8_t missing, Guard::Report report,
                   bool may_be_ours);

  [[nodiscard]] const Guard& of(std::size_t link) const { return links_[link].guard; }
  // For what comes the other way.
  [[nodiscard]] OverflowDetector& detector(std::size_t link) { return links_[link].detector; }
  [[nodiscard]] std::optional<Rate> uplink_limit() const { return uplink_.limit(); }

 private:
  struct Link {
    Guard guard;
    OverflowDetector detector;
    Instant reported = kLongAgo;
    Duration queue{};
    std::uint8_t missing = 0;
  };

  [[nodiscard]] Duration common_queue(Instant now) const;
  [[nodiscard]] bool most_overflow(Instant now) const;

  std::vector<Link> links_;
  Guard uplink_;
};

}  // namespace mixcast
