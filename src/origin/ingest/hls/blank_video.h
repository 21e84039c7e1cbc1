#pragma once

#include "base/bytes.h"

namespace mixcast::ingest::hls {

// One picture of valid H.264 that is gray and 16 pixels wide, with `cargo` in a NAL unit that decoders skip.
// `since_keyframe` counts pictures, and is 0 for a keyframe.
[[nodiscard]] Bytes blank_picture(int height, int since_keyframe, ByteView cargo);

}  // namespace mixcast::ingest::hls
