#pragma once

#include <string>

#include "platform/os/system.h"

namespace mixcast::ingest {

// Notes in `folder` that an encoder has just shown this key: see origin/api/admissions.h. It does not wait
// for the disk, and returns the note's name, which the origin must get in case the disk refuses it.
[[nodiscard]] std::string note_admission(const Path& folder, const std::string& key);

}  // namespace mixcast::ingest
