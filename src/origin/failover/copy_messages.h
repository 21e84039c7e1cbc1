#pragma once

#include <variant>

#include "base/segment.h"
#include "origin/archive/notes.h"

namespace mixcast::standby {

using mixcast::from_to;
using mixcast::Numbers;

// Spares are copied like segments, under numbers of their own: each writer has a range above this one.
inline constexpr SegmentId kFirstSpare = SegmentId{1} << 61;
inline constexpr SegmentId kCutsPerWriter = SegmentId{1} << 36;

struct Copy {
  Segment segment;
};

// A segment that was copied before has now been published, and pushed like this.
struct Dealt {
  SegmentId id = 0;
  Dealing dealing;
  Bytes piece_note;  // Instead of those, in a ladder. Only an Origin reads it.
};

// What partners say on a link for copies: the numbers that the sender holds, a segment, that one was pushed,
// or its notes. Of those, only the ends, the breaks, the floors and what became of terms are sent.
using CopyMessage = std::variant<Numbers, Copy, Dealt, Notes>;

inline constexpr std::size_t kLongestCopyMessage = 1 << 20;

[[nodiscard]] Bytes encode(const Numbers& numbers);
[[nodiscard]] Bytes encode(const Copy& copy);
[[nodiscard]] Bytes encode(const Notes& notes);
[[nodiscard]] Bytes encode(const Dealt& dealt);
[[nodiscard]] bool is_copy(ByteView message);
// Nothing if it is malformed.
[[nodiscard]] std::optional<CopyMessage> decode_copy_message(ByteView bytes);

}  // namespace mixcast::standby
