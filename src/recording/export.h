#pragma once

#include "archive/archive_reader.h"

namespace mixcast {

// Has FFmpeg copy all of the picture and sound into a file that any player can seek in. Its name picks the
// format. A failure leaves no file, except one that is whole but for what the failure names: a damaged part
// of the archive, or a stream that is neither picture nor sound.
Result<> export_recording(const Path& folder, SegmentRange range, const Path& file);

}  // namespace mixcast
