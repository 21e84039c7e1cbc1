#pragma once

#include <optional>
#include <string>

#include "platform/os/system.h"

// An archive that may lack what a partner has published says so in a file, since no reader could tell that
// its beginning or end is missing. An export then fails.
namespace mixcast {

// Durable when it returns. The reason is for the organizer.
Result<> mark_incomplete(const Path& folder, std::string_view reason);
Result<> mark_complete(const Path& folder);
[[nodiscard]] std::optional<std::string> why_incomplete(const Path& folder);

}  // namespace mixcast
