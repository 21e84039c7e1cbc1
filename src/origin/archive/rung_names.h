#pragma once

#include <string>
#include <vector>

#include "platform/os/system.h"

// The names of a ladder's rungs are flags of the origin, and not in the stream. So the archive's file
// `rung-names` has a line for each start that changed them: the time in ms, and the names.
namespace mixcast {

Result<> note_rung_names(const Path& folder, EventTime now, const std::vector<std::string>& names);
// Those of the latest start before that time. For a time before all, as a standby may have copied, the first.
[[nodiscard]] std::vector<std::string> rung_names_at(const Path& folder, EventTime time);

}  // namespace mixcast
