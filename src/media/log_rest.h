#pragma once

#include <functional>
#include <vector>

#include "base/segment.h"
#include "media/log_place.h"

// What the log of the input (log_place.h) adds to the origin's stream.
namespace mixcast {

// The packets and marks that follow that end. Nothing if the log has not got so far. One that begins
// beyond it is all new, behind the mark of a loss.
[[nodiscard]] Bytes rest_of_log(const StreamEnd& end, ByteView log);
// Cuts that rest as the origin would have. Births go on from `end.reached`, at the pace of the timestamps.
[[nodiscard]] std::vector<Cut> cut_rest(const StreamEnd& end, ByteView rest);

// The origin's side of a replay, with which a new mixcast-ingest begins: it passes on only what is new.
class ReplayFilter {
 public:
  // For each packet and mark that is read. It calls `take` for it, unless it is part of a replay, and at the
  // end of one for all that is new in that.
  void add(const TsPacket& packet, const std::function<void(const TsPacket&)>& take);

 private:
  void remember(const TsPacket& packet);

  Bytes recent_;
  Instant reached_ = kLongAgo;  // Plain stdin has no marks, and so no replay.
  std::optional<Bytes> replay_;
};

}  // namespace mixcast
