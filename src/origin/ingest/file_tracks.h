#pragma once

#include "origin/ingest/ffmpeg_command.h"

namespace mixcast::ingest {

// How FFmpeg is to turn a file's tracks into MPEG-TS.
struct TrackSelection {
  Words input_options;
  Words output_options;
  Words news;  // What is left out or converted, for the organizer.
  Words lost;  // Tracks that should be sent, and cannot.
  Duration lead = kUsualLead;
  bool bypasses_ffmpeg = false;  // That cannot follow a track which changes its codec.
};

// All of a file's programs, or else its first video, and all its audio. A track is converted unless its
// packets play the same in MPEG-TS. It calls `before_long_read` if it may read the whole file to tell.
// A change of codec counts only in those `programs`, if any are given.
[[nodiscard]] TrackSelection select_tracks(
    const std::string& path, const std::vector<int>& programs = {},
    const std::function<void()>& before_long_read = [] {});

}  // namespace mixcast::ingest
