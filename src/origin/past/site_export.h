#pragma once

#include "origin/export/export.h"

namespace mixcast::past {

// Writes a folder that any web host can serve: the stream as HLS under master.m3u8, with each rung of a
// ladder, and a page that plays it. The folder must be new or empty, and a failure leaves it empty.
Result<> export_site(const StreamPlayer& play, const std::vector<std::string>& rung_names,
                     const Path& folder);

}  // namespace mixcast::past
