#pragma once

#include "base/units.h"

namespace mixcast {

// One encoder's frame is taken to reach two servers no further apart than this.
inline constexpr Duration kMostSkew = 8s;

// A clock that is set to another time zone's time is wrong by less.
inline constexpr Duration kMostClockError = 15h;

// Two origins usually date one moment less differently than this.
inline constexpr Duration kUsualSkew = 100ms;

// The id in the PAT of a stream that was made here from RTMP. Its timestamps may count from the start of one
// connection, and so prove nothing about another server's.
inline constexpr std::uint16_t kRemuxedStreamId = 0x6d78;

}  // namespace mixcast
