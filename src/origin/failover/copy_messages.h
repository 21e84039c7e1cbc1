#pragma once

#include <variant>

#include "base/segment.h"
#include "origin/archive/fields.h"
#include "origin/archive/notes.h"

namespace mixcast::standby {

using mixcast::from_to;
using mixcast::Numbers;

// Spares are copied like segments, under numbers of their own: each writer has a range above this one.
inline constexpr SegmentId kFirstSpare = SegmentId{1} << 61;

// What a link carries.
enum class Stream { kSegments, kSpares };

// A spare's file has its format and salt where a segment has its event. See host/spare_store.h.
struct SpareName {
  static constexpr std::uint32_t kFormats = 8;
  static constexpr Duration kLongestSpan = 120h;

  int format = 0;
  std::uint64_t salt = 0;
  Duration span{};  // From its first birth to its last, in a note.

  [[nodiscard]] static SpareName of(EventId id) {
    return {static_cast<int>(id.ordinal % kFormats) + 1, id.random, id.ordinal / kFormats * 1ms};
  }
  [[nodiscard]] EventId id() const {
    const auto ms = static_cast<std::uint32_t>(std::clamp<Duration>(span, 0s, kLongestSpan) / 1ms);
    return {kFormats * ms + format - 1, salt};
  }
};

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
// Nothing if it is malformed, or has a number or a time that the archive could not hold.
[[nodiscard]] std::optional<CopyMessage> decode_copy_message(ByteView bytes,
                                                             Stream stream = Stream::kSegments);

}  // namespace mixcast::standby
