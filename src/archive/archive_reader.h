#pragma once

#include <functional>
#include <limits>

#include "base/segment.h"
#include "os/system.h"

namespace mixcast {

// Inclusive.
struct SegmentRange {
  SegmentId first = 0;
  SegmentId last = std::numeric_limits<SegmentId>::max();

  [[nodiscard]] bool contains(SegmentId id) const { return first <= id && id <= last; }
};

// Visits every stored segment in order, also while an origin is writing. Damage does not stop it: it visits
// all that can be read, and then fails.
Result<> read_archive(const Path& folder, const std::function<Result<>(const Segment&)>& visit,
                      SegmentRange range = {});

}  // namespace mixcast
