#pragma once

#include "base/bytes.h"

namespace mixcast {

inline constexpr int kCueStreamType = 0x86;

// Moves a TS packet's PCR, PTS and DTS by so many ticks.
void shift_timestamps(ByteSpan packet, std::int64_t ticks);
// Sets the packet's discontinuity_indicator, if it has an adaptation field with flags. Returns whether it
// has.
bool announce_break(ByteSpan packet);
// Moves all times in a section of SCTE-35 by so many ticks. Any other section, and a damaged one, stays as it
// is.
void shift_cue(ByteSpan section, std::int64_t ticks);

}  // namespace mixcast
