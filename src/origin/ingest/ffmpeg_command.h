#pragma once

#include <functional>

#include "base/units.h"
#include "platform/os/child.h"
#include "platform/os/pipe.h"

namespace mixcast::ingest {

using Words = std::vector<std::string>;

inline constexpr Duration kUsualLead = 50ms;

// At white space.
[[nodiscard]] Words split(const std::string& text);
// An FFmpeg that writes MPEG-TS to its stdout, each frame as soon as it is there. A track that is ahead waits
// for the others, but at most for `lead`.
[[nodiscard]] Command ffmpeg(std::initializer_list<Words> parts, Duration lead = kUsualLead);
// Until its writers have gone.
void for_each_line(Pipe pipe, const std::function<void(std::string)>& visit);

}  // namespace mixcast::ingest
