#pragma once

#include <string>

#include "base/result.h"

// The runs of FFmpeg that write MPEG-TS to our stdout, each frame as soon as it is there. They return at the
// end.
namespace mixcast::ingest {

Result<> play_file(const std::string& path);

// H.264 and AAC with a clock for people, and one for programs: the top 16 rows hold the low 24 bits of
// Unix time in milliseconds, as 24 boxes of equal width, white for 1, the lowest bit on the left.
Result<> play_test_pattern();

}  // namespace mixcast::ingest
