#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace mixcast {

// The source waits at most so long for its transcoded rungs.
inline constexpr Duration kLongestTranscoding = 1s;

// In the data folder, beside the log's: how far the event's HLS input has been recorded. Under the second
// name a start does not go on from it, and only knows repeats by it.
inline constexpr std::string_view kHlsLedger = "hls-ledger";
inline constexpr std::string_view kClosedHlsLedger = "hls-ledger.closed";

// A rung that a transcoder makes.
struct Rendition {
  int height = 0;
  int kbps = 0;  // Of its video.

  // From HEIGHT:KBPS.
  static Result<Rendition> parse(const std::string& text);
};

// What the organizer wants made of the input before the origin gets it.
struct InputPlan {
  std::vector<int> programs;            // Those to keep, in order. Empty is all.
  std::vector<Rendition> renditions;    // Highest first.
  std::vector<std::string> languages;   // Of RTMP's audio tracks.
  std::vector<std::string> rung_names;  // With renditions: the source's, and then theirs.
  bool marks_connections = false;       // See connection.h.
  std::string log_folder;               // Where all input is logged before it waits for anything.

  [[nodiscard]] std::vector<std::string> default_rung_names() const;
  // For mixcast-ingest's command line, and back.
  [[nodiscard]] std::vector<std::string> to_words() const;
  // Removes its words from the front of `words`.
  static Result<InputPlan> take_from(std::vector<std::string>& words);
};

}  // namespace mixcast
