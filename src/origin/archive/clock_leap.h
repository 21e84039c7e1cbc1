#pragma once

#include "platform/os/system.h"

// Nobody can set the time since a machine's boot. So, short of a reboot, it tells a break from a clock that
// has leapt. An archive's file `booted` has the boot's id, and its time by the event clock of the last run.
namespace mixcast {

[[nodiscard]] const std::string& boot_id();
// By how much a clock that dates this boot so is ahead of the last run's. Zero if that is unknown.
[[nodiscard]] Duration read_clock_leap(const Path& folder, EventTime booted);
// It is not synced, since it is void after a power cut anyway.
Result<> note_boot(const Path& folder, EventTime booted);

}  // namespace mixcast
