#pragma once

#include "origin/export/recording.h"

namespace mixcast {

// Visits the same stream each time.
using StreamPlayer = std::function<Result<>(const SegmentVisitor&)>;

// Copies all video and audio into a file that any player can seek in. Its name picks the format, and .ts
// keeps the data tracks too. A failure leaves no file, except one that is whole but for what the failure
// names: frames that FFmpeg left out, or a stream of an unknown kind. The recording's holes are the caller's
// to judge. A stream that `is_rung` of a ladder may carry the other programs' audio, which its tables do not
// list.
Result<> export_recording(const StreamPlayer& play, const Path& file, bool is_rung = false);

}  // namespace mixcast
