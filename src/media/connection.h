#pragma once

#include <optional>
#include <string>

#include "base/segment.h"
#include "media/ts_packet.h"

namespace mixcast {

// mixcast-ingest's word to the origin that an encoder has come or gone. It travels among the packets, as a
// null packet, so it keeps its place through every queue. The origin takes it out.
struct ConnectionMark {
  enum class Kind : std::uint8_t {
    kBegan = 1,
    kLeft = 3,  // Older logs also have 2 for this.
    // Between these two, a new mixcast-ingest repeats the log of one that has crashed.
    kReplayBegins = 4,
    kReplayEnds = 5,
    kInputMissing = 6,  // Here something had arrived that mixcast-ingest could not pass on.
    kEdited = 7,        // Never in the pipe: see lead_in.h.
  };

  Kind kind = Kind::kBegan;
  Instant at;             // When it happened, however much later the origin reads it.
  bool resumes = false;   // The stream may be older: it is stdin, or a UDP sender goes on after a silence.
  std::string admission;  // If its key has yet to be judged: see origin/archive/admitted.h.
  TakeOffset place;       // That of the next cut. The origin sets it.

  static std::optional<ConnectionMark> parse(const TsPacket& packet);
  [[nodiscard]] Bytes packet() const;
  [[nodiscard]] bool begins_stream() const { return kind == Kind::kBegan && !resumes; }
};

}  // namespace mixcast
