#pragma once

#include "base/result.h"
#include "origin/ingest/stage.h"
#include "platform/os/system.h"

namespace mixcast::ingest {

Result<> for_each_packet(const Fd& file, const std::function<void(const TsPacket&)>& visit);
// Sends a file or pipe of MPEG-TS as it is, at the pace of its timestamps.
Result<> play_ts_file(const Fd& file, const std::string& who, Stage& stage);

}  // namespace mixcast::ingest
