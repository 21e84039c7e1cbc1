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

// All of a file's programs, or else its first video, and all its audio. A track is converted unless its
// packets play the same in MPEG-TS. It calls `before_long_read` if it may read the whole file to tell.
// It refuses a file in which a track of those `programs`, or of any without them, changes its codec.
[[nodiscard]] Result<TrackSelection> select_tracks(
    const std::string& path, const std::vector<int>& programs = {},
    const std::function<void()>& before_long_read = [] {});

}  // namespace mixcast::ingest
