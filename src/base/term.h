#pragma once

#include "base/ids.h"
#include "base/units.h"

namespace mixcast {

// Rises with each election of an event's origin. Zero is an event that has never had a standby.
using Term = std::uint32_t;

inline constexpr Term kLastTerm = 250'000;
// An origin that is cut off may go on numbering while another is elected. So each term has a range of segment
// numbers to itself, which is this long. protocol/tracking/numbering.h says where it lies.
inline constexpr SegmentId kTermSpan = 100'000'000;

// Whether a takeover lies between two numbers.
constexpr bool is_new_term(SegmentId before, SegmentId after) { return after - before >= kTermSpan / 2; }

}  // namespace mixcast
