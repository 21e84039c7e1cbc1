#pragma once

#include <unordered_set>

#include "media/frame_index.h"
#include "media/skew.h"

// Finds the same moment in two servers' versions of a stream.
//
// The encoder's timestamps say which frame is which, and the bytes only confirm it: filler and still pictures
// look alike everywhere. Over MPEG-TS both servers get the very same timestamps. Each RTMP connection counts
// from its own start, so there the two differ by a constant, which has to be found first.
namespace mixcast {

// In ticks. RTMP counts whole milliseconds, and each connection rounds in its own way.
inline constexpr std::int64_t kRounding = 2 * kTsTicksPerSecond / 1000;

struct Alignment {
  std::int64_t offset =
      0;            // What to add to a timestamp in one take to get that of the same moment in the other.
  Duration skew{};  // How differently the two would have dated it.
  // They share a frame. If not, the timestamps only suggest which take comes first, and a step back misleads.
  bool confirmed = false;
  bool telling = false;  // What they share fits in one place only, unlike a still picture in silence.
};

// The openings of pictures that one server has had more than once, as in a still or a loop.
class Recurring {
 public:
  // All of one run.
  void add(std::span<const VideoFrame> frames);
  [[nodiscard]] bool recurs(const VideoFrame& frame) const { return openings_.contains(frame.opening); }
  // Whether its opening is enough to tell the frame by.
  [[nodiscard]] bool is_rare(const VideoFrame& frame) const { return knows_ && !recurs(frame); }

 private:
  std::unordered_set<std::uint64_t> openings_;
  bool knows_ = false;  // A run was long enough for a still to show.
};

// Nothing if two encoders made them, or if their sound differs where their pictures agree.
// `own_starts`: the timestamps are known not to tell whether the two overlap.
[[nodiscard]] std::optional<Alignment> align(Take one, Take other, const Recurring& recurring = {},
                                             bool own_starts = false);

// Whether no picture or sound speaks against that offset.
[[nodiscard]] bool allows(Take one, Take other, std::int64_t offset);

[[nodiscard]] Take born_between(Take take, Duration from, Duration to);

struct FramePlace {
  std::size_t index = 0;  // Of the frame with that timestamp, or else of the first later one.
  bool found = false;
};
[[nodiscard]] FramePlace find_frame(Take take, std::int64_t dts);

// The position in our stream that corresponds to the end of their version of our frame. It lies beyond our
// frame if they have more than has come here so far. `complete`: ours has a successor.
[[nodiscard]] std::int64_t end_of(const VideoFrame& theirs, const VideoFrame& ours, bool complete);

}  // namespace mixcast
