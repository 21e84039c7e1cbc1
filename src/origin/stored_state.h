#pragma once

#include "origin/archive/archive_thread.h"
#include "origin/archive/lone_past.h"
#include "origin/failover/partnership.h"
#include "origin/run_origin.h"

// What an origin learns from its disk as it starts.
namespace mixcast {

[[nodiscard]] HighWater high_water(const Archive& archive, const KeyMark& mark);
// The latest time of the event clock that the folder and the key's mark name. Nothing if the one that has
// come further is a copy, and so may be old. `is_original`: the folder is none.
[[nodiscard]] std::optional<EventTime> last_moment(const Path& data, const Archive& archive,
                                                   const KeyMark& mark, bool is_original);
[[nodiscard]] LonePast lone_past(const Path& data, const Archive& archive, const KeyMark& mark);
[[nodiscard]] standby::MemberConfig member_config(const OriginOptions& options, const OriginConfig& config,
                                                  const Archive& archive, const KeyMark& mark,
                                                  const Notes& notes);

}  // namespace mixcast
