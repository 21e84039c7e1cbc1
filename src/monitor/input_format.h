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
};

// Reads the format from the segments' tables, and from H.264's parameter sets.
class FormatSniffer {
 public:
  // False if the tables name a video stream, and the segment has nothing of it.
  bool add(const Segment& segment);
  [[nodiscard]] InputFormat format() const;

 private:
  Program program_;
  int h264_profile_ = 0;
};

}  // namespace mixcast
