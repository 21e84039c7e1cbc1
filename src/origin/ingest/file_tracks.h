#pragma once

#include "origin/ingest/ffmpeg_command.h"

namespace mixcast::ingest {

// How FFmpeg is to turn a file's tracks into MPEG-TS.
struct TrackSelection {
  Words input_options;
  Words output_options;
  Words news;  // What is left out or converted, for the organizer.
  Duration lead = kUsualLead;
};

// All of a file's programs, or else its first video, and all its audio. What MPEG-TS cannot carry as it is,
// is converted.
[[nodiscard]] TrackSelection select_tracks(const std::string& path);

}  // namespace mixcast::ingest
