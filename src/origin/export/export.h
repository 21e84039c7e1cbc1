#pragma once

#include "origin/export/recording.h"

namespace mixcast {

// Visits the same stream each time.
using StreamPlayer = std::function<Result<>(const SegmentVisitor&)>;

// Has FFmpeg copy all of the picture and sound into a file that any player can seek in. Its name picks the
// format. A failure leaves no file, except one that is whole but for what the failure names: frames that
// FFmpeg left out, or a stream that is neither picture nor sound. The recording's holes are the caller's to
// judge.
Result<> export_recording(const StreamPlayer& play, const Path& file);

}  // namespace mixcast
