#pragma once

#include "media/access_unit.h"
#include "media/program.h"

namespace mixcast {

// In the format that this ADTS header states.
[[nodiscard]] Bytes silent_aac_frame(ByteView header);

[[nodiscard]] bool is_mpeg_audio(const ElementaryStream& track);

struct Silence {
  Bytes frame;
  std::int64_t ticks = 0;

  bool operator==(const Silence&) const = default;
};
// A silent frame that can stand beside that unit. Nothing but for what browsers play: AAC, MPEG audio, and
// Opus in mono or stereo.
[[nodiscard]] std::optional<Silence> silence_like(const ElementaryStream& track, ByteView unit);
// In ticks. It is exact for those codecs.
[[nodiscard]] std::int64_t length_of_sound(const ElementaryStream& track, const AccessUnit& unit);

}  // namespace mixcast
