#pragma once

#include <string>

#include "base/segment.h"
#include "media/stream_reader.h"

namespace mixcast {

struct InputFormat {
  bool known = false;
  // The codecs' names. Empty if there is no such stream.
  std::string video;
  std::string audio;
  bool studio_profile = false;  // H.264 beyond 8 bits and 4:2:0.
  bool open_gops = false;       // For long, no H.264 keyframe has been an IDR frame, at which browsers start.
  // The latest keyframe does not bring the parameter sets that it needs, so a joiner could not decode it.
  bool lacks_parameter_sets = false;
  int audio_tracks = 0;
  // Those of them on which no frame has come for a while, though pictures have: "kor", or "track 2".
  std::vector<std::string> missing_audio;
  bool lacks_tables = false;  // Pictures have come for a while, but no PAT and PMT with a right CRC.
};

// Reads the format of the main program from the published segments.
class FormatSniffer {
 public:
  // False if the tables name a video stream, and the segment has nothing of any.
  bool add(const Segment& segment);
  [[nodiscard]] InputFormat format() const;

 private:
  void note_keyframe(const AccessUnit& keyframe);
  [[nodiscard]] std::string audio_codec() const;

  StreamReader reader_;
  std::map<int, bool> lacks_parameter_sets_;  // By PID, as are the next.
  std::map<int, EventTime> last_audio_;       // Or when the track was first listed.
  std::optional<EventTime> not_idr_since_;    // The first keyframe since the last that was an IDR frame.
  std::optional<EventTime> first_born_;
  EventTime last_born_;
};

}  // namespace mixcast
