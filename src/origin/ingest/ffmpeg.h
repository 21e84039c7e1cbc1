#pragma once

#include <string>

#include "origin/ingest/stage.h"

// The inputs that need no network. They return at the end.
namespace mixcast::ingest {

Result<> play_file(const std::string& path, Stage& stage);
Result<> play_stdin(Stage& stage);

// H.264 and AAC with a clock for people, and one for programs: the top 16 rows hold the low 24 bits of
// Unix time in milliseconds, as 24 boxes of equal width, white for 1, the lowest bit on the left.
Result<> play_test_pattern(Stage& stage);

}  // namespace mixcast::ingest
