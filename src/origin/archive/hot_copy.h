#pragma once

#include <set>
#include <span>

#include "origin/archive/catalog.h"
#include "origin/join/clip.h"

// A *hot copy* is a copy of a lone origin's folder that was made while the origin ran, or after its crash.
// The original may have gone on, so an event that the copy has no end for is not whole. With partners, the
// newest event needs an end or a vouch in any case.
namespace mixcast {

// At a start, before notice_restore() makes the folder an original: keeps that doubt as a kCopied note.
Result<> note_hot_copy(const Path& folder);

// Where among those clips, or just after them, a hot copy ends or once ended.
Result<std::set<EventTime>> ends_of_hot_copies(const Path& folder, std::span<const Clip> playlist,
                                               const Catalog& catalog);

}  // namespace mixcast
