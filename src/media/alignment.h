#pragma once

#include "media/frame_index.h"

// Finds the same moment in two servers' versions of a stream.
//
// The encoder's timestamps say which frame is which, and the bytes only confirm it: filler and still pictures
// look alike everywhere. Over MPEG-TS both servers get the very same timestamps. Each RTMP connection counts
// from its own start, so there the two differ by a constant, which has to be found first.
namespace mixcast {

// One encoder's frame is taken to reach two servers no further apart than this.
inline constexpr Duration kMostSkew = 8s;

// What to add to a timestamp in `one` to get that of the same moment in `other`. Nothing if two encoders made
// them. They need not overlap if their timestamps are the same.
[[nodiscard]] std::optional<std::int64_t> align(Take one, Take other);

struct FramePlace {
  std::size_t index = 0;  // Of the frame with that timestamp, or else of the first later one.
  bool found = false;
};
[[nodiscard]] FramePlace find_frame(Take take, std::int64_t dts);

// The position in our stream that corresponds to the end of their version of our frame. It lies beyond our
// frame if they have more than has come here so far. `complete`: ours has a successor.
[[nodiscard]] std::int64_t end_of(const VideoFrame& theirs, const VideoFrame& ours, bool complete);

}  // namespace mixcast
