#pragma once

#include <functional>

#include "archive/archive_chunk.h"

// Input that a server has read, and has not found in its archive, is *kept* in a folder inside the archive's.
//
// Its files are chunks (archive_chunk.h) whose records are cuts. Their numbers only count one process's cuts,
// and all its files have the same salt. A lone origin sets `previous` to the last segment that it had stored
// when it read the cut, or to 1. With partners that proves nothing about the cut's place, and is 0.
namespace mixcast {

inline Path kept_in(const Path& data) { return data / "input"; }

// Oldest first for each process. Nothing if there is no such folder.
Result<std::vector<Path>> list_kept(const Path& data);

// `continues`: the file goes on from the one visited before it.
using KeptVisitor = std::function<void(const Path& file, std::span<const Segment> cuts, bool continues)>;

// Visits all that can be read, also while an origin writes and removes files. Then it fails if any is
// damaged.
Result<> read_kept(std::span<const Path> files, const KeptVisitor& visit);

}  // namespace mixcast
