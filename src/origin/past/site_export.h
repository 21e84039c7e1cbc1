#pragma once

#include "origin/export/export.h"

namespace mixcast::past {

// Writes a folder that any web host can serve: the stream as HLS under master.m3u8, with each rung of a
// ladder, and a page that plays it. The folder must be new or empty, and a failure leaves it empty.
Result<Omissions> export_site(const StreamPlayer& play, const Path& folder, Remux::Order order = {});

}  // namespace mixcast::past
