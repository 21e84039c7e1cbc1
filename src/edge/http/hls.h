#pragma once

#include "base/segment.h"
#include "edge/http/hls_playlist.h"
#include "media/audio_slot.h"
#include "media/latest_tables.h"
#include "media/silence_filler.h"
#include "media/skip_finder.h"

namespace mixcast {

// The stream as HLS (RFC 8216): a window of *chunks*, and a playlist that names them.
//
// Played segments are MPEG-TS already, so a chunk is just the segments from one of the origin's ChunkMarks to
// the next, behind the tables if it does not begin with them. It is named for its first segment, so no name
// ever comes twice.
class Hls {
 public:
  Hls() = default;
  explicit Hls(std::shared_ptr<HlsBreaks> of_ladder) : playlist_(std::move(of_ladder)) {}

  void add(const Segment& segment);
  // For a server that has had the event's last segment.
  void end();
  // For one that may lack some. `end` is one past the last, if it is known.
  void end_before(std::optional<SegmentId> end);

  // Nothing until there is a chunk.
  [[nodiscard]] std::optional<std::string> playlist() const { return playlist_.text(); }
  [[nodiscard]] std::vector<HlsChunk> listed() const { return playlist_.listed(); }
  // Whether a player can start with it.
  [[nodiscard]] bool is_playable() const { return playlist_.is_playable(); }
  [[nodiscard]] bool has_had_captions() const { return has_had_captions_; }
  // How long the listed chunks play.
  [[nodiscard]] Duration listed_length() const { return playlist_.listed_length(); }
  // Null if it is not in the window.
  [[nodiscard]] std::shared_ptr<const std::string> chunk(std::string_view name) const {
    return playlist_.media(name);
  }

 private:
  void begin(const Segment& first);
  void append(ByteView media);
  void finish(Duration length);
  void cut_short();
  void break_off();

  HlsPlaylist playlist_;
  std::optional<HlsChunk> open_;
  bool broken_ = true;  // Something is missing since the last chunk.
  bool has_had_captions_ = false;
  SkipFinder skips_;
  HlsCues cues_;
  AudioSlot audio_slot_;
  SilenceFiller filler_;
  LatestTables tables_;
  LatestTables announced_;  // Those with the tracks that players know. They learn of others at a keyframe.
  EventTime first_born_;    // In the open chunk.
  EventTime last_born_;
  SegmentId first_id_ = 0;
  SegmentId last_id_ = 0;
};

}  // namespace mixcast
