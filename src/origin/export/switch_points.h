#pragma once

#include "origin/export/clip_reader.h"
#include "origin/export/excerpt.h"

namespace mixcast {

// Excerpt::find_in() for an encoder's ladder, whose rungs may have keyframes of their own, as at scene cuts.
// An edge that falls on such a one moves outwards to the next that all rungs have, if there is one nearby.
// The reader is a copy, so that the export reads each file for itself.
[[nodiscard]] Result<ClipRange> find_at_switch_points(const Excerpt& excerpt, std::vector<Event> events,
                                                      const EditList& list, ClipReader reader);

}  // namespace mixcast
