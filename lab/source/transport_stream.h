#pragma once

#include <span>

#include "base/bytes.h"
#include "lab/source/frames.h"

namespace mixcast::lab {

// The frames as MPEG-TS. Each is one PES packet of noise that ends in its CRC-32, so no two are alike.
// A keyframe follows a PAT and a PMT, and sets random_access_indicator. Each rung of a ladder is a program.
// The keyframes of a rung that has a height begin with parameter sets that say so.
Bytes render_stream(std::span<const Frame> frames, std::uint64_t seed, const Ladder& ladder = {});

// What a rung has of some packets of that stream, by the contract. It shares no code with the origin.
Bytes version_of(ByteView packets, Rung rung);

}  // namespace mixcast::lab
