#pragma once

#include "base/result.h"
#include "origin/ingest/stage.h"
#include "platform/os/system.h"

namespace mixcast::ingest {

// What becomes of a step of over 10 s in all tracks of a program.
enum class Leaps { kTakeTime, kAreClosedUp };

Result<> for_each_packet(const Fd& file, const std::function<void(const TsPacket&)>& visit);
// Sends a file or pipe of MPEG-TS as it is, at the pace of its timestamps.
Result<> play_ts_file(const Fd& file, const std::string& who, Leaps leaps, Stage& stage);

}  // namespace mixcast::ingest
