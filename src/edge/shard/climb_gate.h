#pragma once

#include <deque>

#include "protocol/tracking/level.h"

namespace mixcast {

// Paces the climbs of a shard's audience (journal/lending.md). Joiners and climbers both borrow from the edge
// until they have found suppliers, and an edge that has lent all it has covers no fault. So nobody climbs
// while the audience grows fast or the loans are large, and otherwise only a part at a time.
class ClimbGate {
 public:
  struct Facts {
    LadderCensus census;
    int viewers = 0;
    std::uint64_t joins = 0;  // Since the start.
    Rate loans;
    Rate capacity;
  };

  // Prices may always rise.
  [[nodiscard]] Level limit(Instant now, Level level, const Facts& facts);
  [[nodiscard]] bool closed(Instant now) const { return now < opens_; }

 private:
  [[nodiscard]] bool is_strained(Instant now, const Level& level, const Facts& facts);

  std::deque<std::pair<Instant, std::uint64_t>> joins_;
  Instant opens_ = kLongAgo;
  std::vector<Rate> prices_;
  std::vector<Instant> offered_;  // When each rung last came within reach of many more.
};

}  // namespace mixcast
