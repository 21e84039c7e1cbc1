#pragma once

#include <array>

#include "base/units.h"

namespace mixcast::ingest {

// Judges whether an encoder's line is clear, so that input arrives when the encoder writes it. One sign of an
// empty queue can be chance, so it takes several within the last second.
class LineWatch {
 public:
  // For each arrival, with whether nothing seems to be queued behind it. Returns whether the line is clear.
  [[nodiscard]] bool note(Instant now, bool seems_empty);

 private:
  std::array<Instant, 4> signs_{kLongAgo, kLongAgo, kLongAgo, kLongAgo};  // Oldest first.
};

}  // namespace mixcast::ingest
