#pragma once

#include <fstream>

#include "platform/os/system.h"

namespace mixcast {

// As formats 2 to 4 did. It says nothing of the events that ended at `complete` or before.
inline bool mark_incomplete(const Path& folder, std::string_view reason, SegmentId complete = 0) {
  return static_cast<bool>(std::ofstream{folder / "incomplete"}
                           << fmt::format("{0}\n{1} {1}\n", reason, complete));
}

}  // namespace mixcast
