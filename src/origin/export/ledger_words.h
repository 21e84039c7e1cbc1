#pragma once

#include "origin/archive/catalog.h"
#include "origin/join/clip.h"

// What an export has to say because of the API's events.
namespace mixcast {

// A hole for each event of that playlist in which an encoder got in by a replaced stream key.
[[nodiscard]] std::set<std::string> name_old_keys(const Path& folder, std::span<const Clip> playlist,
                                                  const Catalog& catalog);

// The other recordings of the API's event that has that segment, if a long break has parted it.
[[nodiscard]] std::vector<std::string> name_other_parts(SegmentId segment, const Catalog& catalog);

}  // namespace mixcast
