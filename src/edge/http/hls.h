#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "base/segment.h"
#include "media/continuity.h"
#include "media/latest_tables.h"
#include "media/skip_finder.h"

namespace mixcast {

// The stream as HLS (RFC 8216): a window of *chunks*, and a playlist that names them.
//
// Played segments are MPEG-TS already, so a chunk is just the segments from one keyframe to a later one,
// behind the program's tables if it does not begin with them. It is named for its first segment, so no name
// ever comes twice.
class Hls {
 public:
  void add(const Segment& segment);
  void end();

  // Nothing until there is a chunk.
  [[nodiscard]] std::optional<std::string> playlist() const;
  // How long the listed chunks play.
  [[nodiscard]] Duration listed_length() const;
  // Null if it is not in the window.
  [[nodiscard]] std::shared_ptr<const std::string> chunk(std::string_view name) const;

 private:
  struct Chunk {
    std::string name;
    EventTime born;
    Duration length{};
    bool after_break = false;
    std::int64_t sequence = 0;
    std::int64_t breaks_before = 0;
    std::shared_ptr<std::string> media = std::make_shared<std::string>();
  };

  // From one picture to the next.
  enum class Step {
    kUsual,  // Or long, for once.
    kSlide,  // Long, like the one before.
    kJump,   // Of the timestamps, as when an encoder has reconnected.
  };

  [[nodiscard]] Step note_timestamps(const Segment& segment);
  void begin(const Segment& keyframe);
  void finish(EventTime at);
  void break_off();

  std::deque<Chunk> chunks_;
  std::optional<Chunk> open_;
  SkipFinder skips_;
  LatestTables tables_;
  EventTime last_born_;
  std::optional<std::int64_t> last_dts_;
  EventTime picture_born_;
  std::deque<Duration> pauses_;  // In births, before each of the latest pictures.
  Duration last_step_{};
  std::optional<int> video_pid_;
  Continuity continuity_;
  Duration longest_ = 1s;
  bool ended_ = false;
};

}  // namespace mixcast
