#pragma once

#include <functional>

#include "origin/archive/edit_list.h"
#include "platform/os/system.h"

namespace mixcast {

using SegmentVisitor = std::function<Result<>(const Segment&)>;

// Visits each stored number once and in order, be it an own segment or a copy, also while an origin is
// writing. Damage does not stop it: it visits all that can be read, and then fails unless a copy has stood
// in.
Result<> read_archive(const Path& folder, const SegmentVisitor& visit, SegmentRange range = {});
// The same, but damage is no failure: only a disk that refuses a read is, since a later try may succeed.
Result<> read_intact(const Path& folder, const SegmentVisitor& visit, SegmentRange range = {});

}  // namespace mixcast
