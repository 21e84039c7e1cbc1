#pragma once

#include <optional>

#include "protocol/wire/messages.h"

namespace mixcast {

// Finds which of one neighbor's datagrams were lost, from gaps in the link's counter.
//
// As in TCP's RACK (RFC 8985), a gap counts as loss once a *reordering window* has passed. The window is zero
// until the path has been seen to reorder, so an orderly path pays nothing. Counting later datagrams instead
// would take too long: a lane brings one every 30 ms.
class LossDetector {
 public:
  void note_arrival(Instant arrived, std::uint64_t counter);
  // Each loss is given out once.
  [[nodiscard]] std::optional<wire::Missing> poll_lost(Instant now);
  // How many datagrams before the newest have not come, ever.
  [[nodiscard]] std::uint64_t missing() const { return next_ - arrivals_; }

 private:
  // A longer gap is an outage, and what fell into it is better repaired than replaced.
  static constexpr std::size_t kLongestGap = 16;
  // Beyond this, waiting costs more than a needless replacement.
  static constexpr Duration kWidestWindow = 30ms;

  struct Hole {
    std::uint64_t counter = 0;
    Instant seen;
  };

  std::uint64_t next_ = 0;
  std::uint64_t arrivals_ = 0;
  wire::Few<Hole, kLongestGap> holes_;  // Ascending, and not yet reported.
  Instant last_gap_ = kLongAgo;
  Duration window_{};
};

}  // namespace mixcast
