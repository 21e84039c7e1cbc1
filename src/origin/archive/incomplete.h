#pragma once

#include <optional>
#include <string>

#include "base/ids.h"
#include "platform/os/system.h"

// An archive that may lack what a partner has published says so in a file, since no reader could tell that
// its beginning or end is missing. An export then fails.
namespace mixcast {

// Durable when it returns. The reason is for the organizer.
Result<> mark_incomplete(const Path& folder, std::string_view reason);
Result<> mark_complete(const Path& folder);
[[nodiscard]] std::optional<std::string> why_incomplete(const Path& folder);
// The last number of the newest event that another had followed when the mark was set, or 0. The mark says
// nothing of that event, or of an earlier one.
[[nodiscard]] SegmentId complete_up_to(const Path& folder);

}  // namespace mixcast
