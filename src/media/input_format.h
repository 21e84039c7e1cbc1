#pragma once

#include <string>

#include "base/segment.h"
#include "media/program.h"

namespace mixcast {

struct InputFormat {
  bool known = false;
  // The codecs' names. Empty if there is no such stream.
  std::string video;
  std::string audio;
  bool studio_profile = false;  // H.264 beyond 8 bits and 4:2:0.
  bool open_gops = false;       // For long, no H.264 keyframe has been an IDR frame, at which browsers start.
};

// Reads the format from the segments' tables, and from H.264's parameter sets.
class FormatSniffer {
 public:
  // False if the tables name a video stream, and the segment has nothing of it.
  bool add(const Segment& segment);
  [[nodiscard]] InputFormat format() const;

 private:
  void look_for_slice(ByteView bytes);

  Program program_;
  int h264_profile_ = 0;
  std::optional<std::uint32_t> last_bytes_;  // Of a keyframe whose first slice has yet to come.
  std::optional<EventTime> not_idr_since_;   // The first keyframe since the last that was an IDR frame.
  EventTime last_born_;
};

}  // namespace mixcast
