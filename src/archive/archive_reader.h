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

// An origin that had been replaced, and did not know yet, has left a second version of what its successor
// published.
enum class Versions { kElected, kAll };

// What an origin has copied from its partners is a second archive, inside its own.
inline Path copies_in(const Path& folder) { return folder / "copies"; }

// Visits every stored segment in order, copies too, also while an origin is writing. Damage does not stop it:
// it visits all that can be read, and then fails.
Result<> read_archive(const Path& folder, const std::function<Result<>(const Segment&)>& visit,
                      SegmentRange range = {}, Versions versions = Versions::kElected);

}  // namespace mixcast
