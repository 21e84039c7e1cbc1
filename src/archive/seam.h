#pragma once

#include <optional>
#include <span>

#include "base/segment.h"

namespace mixcast {

// The *seam* is the segment of a term from which its successor has published the stream again.
//
// Each origin dates frames by itself, so births only say roughly where that is. The pictures say it exactly:
// a successor begins where a segment of its predecessor began or ended, and one encoder sends both the same
// video. Only the streams of two encoders are joined by birth.

// How far from the successor's first birth the seam is looked for.
inline constexpr Duration kSeamReach = 1s;

// `before` is what a term has within that reach, and `after` is how the successor begins. Nothing if they do
// not overlap.
std::optional<SegmentId> find_seam(std::span<const Segment> before, std::span<const Segment> after);

}  // namespace mixcast
