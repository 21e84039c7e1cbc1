#pragma once

#include <string>

#include "platform/os/system.h"

namespace mixcast::ingest {

// Notes in `folder` that an encoder has just shown this key: see origin/api/admissions.h. It does not wait
// for the disk.
void note_admission(const Path& folder, const std::string& key);

}  // namespace mixcast::ingest
