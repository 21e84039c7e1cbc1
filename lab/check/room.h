#pragma once

#include "lab/record/record.h"

namespace mixcast::lab {

inline constexpr Duration kLongWait = 10s;

// Nobody is turned away while there is room. Counts the seconds, over all honest viewers, in which one had
// been shed for `kLongWait`, though the origin was up and the audience's true upload was 1.5 times its need
// all along. Promise 3 sees this only in a stretch of 30 s, and never in a declared overload.
[[nodiscard]] std::int64_t seconds_waited_with_room(const Record& record, const Tally& tally);

}  // namespace mixcast::lab
