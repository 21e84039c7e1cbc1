#pragma once

#include <functional>

#include "platform/os/child.h"
#include "platform/os/pipe.h"

namespace mixcast::ingest {

using Words = std::vector<std::string>;

// At white space.
[[nodiscard]] Words split(const std::string& text);
// An FFmpeg that writes MPEG-TS to its stdout, each frame as soon as it is there.
[[nodiscard]] Command ffmpeg(std::initializer_list<Words> parts);
// Until its writers have gone.
void for_each_line(Pipe pipe, const std::function<void(std::string)>& visit);

}  // namespace mixcast::ingest
