#pragma once

#include "base/result.h"
#include "origin/export/splitter.h"

namespace mixcast {

// Encodes a lower rung's pictures anew, so that they can open a file whose own video begins with `first`.
// Players and editors take a file's size and parameter sets from its first picture, so these get that one's.
// Those that are not shown before it are left out. It runs FFmpeg.
[[nodiscard]] Result<std::vector<Splitter::Unit>> enlarge(std::span<const Splitter::Unit> pictures,
                                                          const Splitter::Unit& first);

}  // namespace mixcast
