#pragma once

#include <optional>

#include "base/units.h"
#include "media/ts_packet.h"

// mixcast-ingest logs its packets and its marks (connection.h) before they wait for anything. After a crash,
// this finds where that log goes beyond what the origin had got. The origin's stream may have more (rungs,
// and their tables), less (marks, and video before a keyframe), or shifted timestamps.
//
// The two are laid over each other by the packets that begin a frame of any track. Either may end first.
// Where they fit in several ways, as when a clip is sent twice, the way that explains most of the log counts.
namespace mixcast {

// The end of the origin's stream, with its tables, or nothing.
struct StreamEnd {
  ByteView packets;
  Instant reached = kLongAgo;  // It has nothing of an encoder that connected later.
};

// A log keeps less than this of what the origin has stored, so the place is among so many of its first bytes.
inline constexpr std::size_t kLeastLogHead = 64 << 20;

struct LogPlace {
  std::size_t offset = 0;
  std::int64_t shift = 0;  // By how many ticks the origin's timestamps are ahead there.
};

// Where what is new begins. Nothing if the two have no frame in common, so that some may lie between them.
[[nodiscard]] std::optional<LogPlace> find_place(const StreamEnd& end, ByteView log);

}  // namespace mixcast
