#pragma once

#include <string>
#include <vector>

#include "platform/os/system.h"

namespace mixcast {

// The names of a ladder's rungs are flags of the origin, and not in the stream. So the archive's file
// `rung-names` has a line for each start that changed them: the time in ms, and the names. Around a line that
// is damaged, the rungs have none.
struct RungNames {
  std::vector<std::pair<EventTime, std::vector<std::string>>> starts;

  // Those of the latest start before that time. For a time before all, as a standby may have copied, the
  // first.
  std::vector<std::string> operator()(EventTime time) const;
};

Result<RungNames> read_rung_names(const Path& folder);
Result<> note_rung_names(const Path& folder, EventTime now, const std::vector<std::string>& names);

}  // namespace mixcast
