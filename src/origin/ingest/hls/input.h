#pragma once

#include "origin/ingest/stage.h"

namespace mixcast::ingest {

// Follows the live HLS at `url`, and publishes it as an encoder would: its frames, or if it `is_carried`, its
// segments unparsed. It waits for a packager that is away, and returns only to refuse what it finds.
Result<> follow_hls(const std::string& url, bool is_carried, Stage& stage);

}  // namespace mixcast::ingest
