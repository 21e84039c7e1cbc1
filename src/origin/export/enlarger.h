#pragma once

#include "base/result.h"
#include "origin/export/splitter.h"

namespace mixcast {

// It is a keyframe of H.264, HEVC or MPEG-2.
[[nodiscard]] bool can_be_opened(const Splitter::Unit& first);

// Encodes a lower rung's pictures anew, so that they can open a file whose own video begins with `first`.
// Players and editors take a file's size and parameter sets from its first picture, so these get that one's.
// Those that are not shown before `until` are left out. It runs FFmpeg.
[[nodiscard]] Result<std::vector<Splitter::Unit>> enlarge(std::span<const Splitter::Unit> pictures,
                                                          const Splitter::Unit& first, std::int64_t until);

}  // namespace mixcast
