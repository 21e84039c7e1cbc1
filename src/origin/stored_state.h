#pragma once

#include "origin/archive/archive_thread.h"
#include "origin/archive/lone_past.h"
#include "origin/failover/partnership.h"
#include "origin/run_origin.h"

// What an origin learns from its disk as it starts.
namespace mixcast {

[[nodiscard]] HighWater high_water(const Archive& archive, const KeyMark& mark);
// The latest time of the event clock that the folder names. Nothing if the key's mark shows it to be old.
[[nodiscard]] std::optional<EventTime> last_moment(const Path& data, const Archive& archive,
                                                   const KeyMark& mark);
[[nodiscard]] LonePast lone_past(const Path& data, const Archive& archive, const KeyMark& mark);
[[nodiscard]] standby::MemberConfig member_config(const OriginOptions& options, const OriginConfig& config,
                                                  const Archive& archive, const KeyMark& mark);

}  // namespace mixcast
