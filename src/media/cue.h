#pragma once

#include <optional>

#include "media/stream_reader.h"

namespace mixcast {

// A message for the moment at which one picture is shown: a section of SCTE-35, or a tag of timed ID3.
struct Cue {
  enum class Kind : std::uint8_t {
    kOut,  // These three are a splice_insert.
    kIn,
    kCancel,
    kCommand,  // Any other of SCTE-35, such as a time_signal.
    kId3,
  };

  Kind kind = Kind::kCommand;
  Bytes bytes;
  std::optional<std::int64_t> pts;       // None means at once.
  std::optional<std::int64_t> duration;  // Of a break, in ticks.
  std::uint32_t event = 0;               // splice_event_id
};

[[nodiscard]] bool carries_cues(const ElementaryStream& track);
// Nothing for a unit that is damaged or of another format, and for SCTE-35's heartbeats.
[[nodiscard]] std::optional<Cue> read_cue(const AccessUnit& unit);

}  // namespace mixcast
