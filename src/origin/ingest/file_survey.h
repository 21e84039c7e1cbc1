#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

namespace mixcast::ingest {

// What ffprobe finds in a media file.
struct FileSurvey {
  struct Track {
    int index = 0;
    std::string type;
    std::string codec;
    bool is_readable = false;
    bool is_too_late = false;  // For FFmpeg to find it in time.
    bool is_avc = false;       // H.264 whose parameter sets are in the container.
    bool is_hvcc = false;      // The same for HEVC.
    bool has_b_frames = false;
    int channels = 0;
    double pixel_aspect = 1;
    std::optional<double> start_s;
    std::int64_t first_byte = 0;
    // Only the container tells its rotation, its shape, the layout of its channels, or a change of its
    // format.
    bool needs_container = false;
    int hidden_packets = 0;  // By an edit list.
  };
  struct Program {
    int number = 0;
    std::vector<int> tracks;
  };

  std::vector<Track> tracks;  // Without attachments and cover art. None if FFmpeg will refuse the file.
  std::vector<Program> programs;
  bool lacks_pts = false;
  bool lacks_dts = false;
  bool is_mpeg = false;  // A transport or program stream, which may have been cut or joined anywhere.
  std::optional<std::string> codec_change;  // The first, in words.
  std::string input_options;                // FFmpeg needs them to find the same tracks.
};

[[nodiscard]] FileSurvey survey_file(const std::string& path, const std::vector<int>& programs,
                                     const std::function<void()>& before_long_read);

}  // namespace mixcast::ingest
