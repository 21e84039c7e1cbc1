#pragma once

#include "origin/export/recording.h"
#include "origin/export/remux.h"

namespace mixcast {

// What an export has written all around, in the organizer's words. The recording's own holes are not among
// them.
using Omissions = std::vector<std::string>;

// Copies one rung and all audio into a file that any player can seek in. Its name picks the format, and .ts
// keeps the data tracks too. A failure leaves no file.
Result<Omissions> export_recording(const StreamPlayer& play, const Path& file, Remux::Order order = {});

// Writes what a .ts file would hold. It follows a change of codec too.
Result<Omissions> export_stream(const StreamPlayer& play, const std::function<Result<>(ByteView)>& write,
                                Remux::Order order);

// Plans the export to a file or folder, and tells the organizer what that will leave out.
Result<Remux> plan_export(const StreamPlayer& play, const Path& target, const Remux::Order& order);

}  // namespace mixcast
