#pragma once

#include "origin/export/splitter.h"

// What it takes to put another encoder's pictures before a keyframe, in H.264, HEVC and MPEG-2.
namespace mixcast {

// What follows each of a picture's start codes.
[[nodiscard]] std::vector<ByteView> parts_of(ByteView picture);

// Whether the pictures that follow that keyframe, but are shown before it, refer to what came earlier.
[[nodiscard]] bool begins_open_gop(const Splitter::Unit& keyframe);

// Such a keyframe does not reset a decoder, which drops the pictures whose order count is lower than that of
// the last one shown. This prevents it. `opening` is one GOP of x264 or x265, without B-frames.
void lead_into_open_gop(std::span<Splitter::Unit> opening);

}  // namespace mixcast
