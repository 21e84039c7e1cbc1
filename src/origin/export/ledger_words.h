#pragma once

#include "origin/archive/catalog.h"
#include "origin/join/clip.h"

// What an export has to say because of the API's events.
namespace mixcast {

// A hole for each event of that playlist in which an encoder got in by a replaced stream key, or may have.
[[nodiscard]] std::set<std::string> name_old_keys(const Path& folder, std::span<const Clip> playlist,
                                                  const Catalog& catalog);

// The other recordings of the API's event that has that segment, if an earlier version has parted it.
[[nodiscard]] std::vector<std::string> name_other_parts(SegmentId segment, const Catalog& catalog);
// A hole, if the event of that segment was ended elsewhere, and the archive has yet to say where.
std::set<std::string> name_missed_end(const Path& folder, SegmentId segment, const Catalog& catalog);

// Whether the organizer has begun or ended an event after the last one here, and not all have shown it empty.
[[nodiscard]] bool has_unseen_event(const Path& folder, const Catalog& catalog);

}  // namespace mixcast
