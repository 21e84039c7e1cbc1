#pragma once

#include <memory>
#include <vector>

#include "base/segment.h"

namespace mixcast {

struct Parallel;
struct Seam;

// Some bytes of a stored segment or of a spare's cut, and usually all.
struct Clip {
  SegmentId segment = 0;
  std::size_t offset = 0;
  std::size_t size = 0;
  EventTime born;
  bool keyframe = false;
  std::size_t stretch = 0;           // Of a spare, from 1. Each numbers its cuts by itself.
  std::shared_ptr<const Seam> seam;  // Set if another take begins with this clip.
  std::vector<std::shared_ptr<const Parallel>> parallels;  // Where a track may lack something near its end.

  [[nodiscard]] static Clip all_of(const Segment& segment, std::size_t stretch) {
    return {segment.id, 0, segment.media.size(), segment.born, segment.keyframe, stretch};
  }
};

// They last over 2 s, and no muxer holds audio back for so long.
inline constexpr std::size_t kPicturesAroundSeam = 128;
// A seam's surroundings reach back to the last keyframe, if that is no longer ago.
inline constexpr Duration kLongestKeyframeInterval = 11s;

// A change from one take to another, with what each has around it.
struct Seam {
  std::vector<Clip> old_before;
  std::vector<Clip> old_after;
  std::vector<Clip> new_before;
  std::vector<Clip> new_after;
  std::int64_t offset = 0;  // From the old take's timestamps to the new one's.
};

// What a take has around the same moment as a clip, by a proved tie.
struct Parallel {
  std::vector<Clip> before;
  std::vector<Clip> after;
  std::int64_t offset = 0;     // From the clip's timestamps to these.
  bool has_beginning = false;  // Of its take.
  bool has_end = false;
};

[[nodiscard]] inline Segment cut_out(const Segment& segment, const Clip& clip) {
  const ByteView media = ByteView{segment.media}.subspan(clip.offset, clip.size);
  return {segment.id, segment.born, clip.keyframe, clip.size, {media.begin(), media.end()}};
}

}  // namespace mixcast
