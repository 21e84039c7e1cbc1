#pragma once

#include "os/system.h"

namespace mixcast {

// Has FFmpeg copy the archive's frames into a file that any player can seek in. Its name picks the format.
Result<> export_recording(const Path& folder, const Path& file);

}  // namespace mixcast
