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
// ever comes twice. If it is anything but one run of the origin's bytes, it may depend on what this server
// saw before. Its name then has a digest too, so a name stands for the same bytes at all servers.
class Hls {
 public:
  Hls() = default;
  // A rung lists its chunks only in choose().
  Hls(std::string rung, std::shared_ptr<HlsBreaks> of_ladder)
      : rung_(std::move(rung)), playlist_(std::move(of_ladder)) {}

  void add(const Segment& segment);
  // For a server that has had the event's last segment.
  void end();
  // For one that may lack some. `end` is one past the last, if it is known.
  void end_before(std::optional<SegmentId> end);
  // Lists the new chunks. Players would freeze at one that lacks pictures, so the first of `others` that has
  // them stands in. Unless `is_over`, it waits for them to finish theirs.
  void choose(std::span<const Hls* const> others, bool is_over);
  // For a stream that has left the ladder, or has become one: its players go on with the other's chunks.
  void go_on_with(const Hls& other);

  // Nothing until there is a chunk.
  [[nodiscard]] std::optional<std::string> playlist() const { return playlist_.text(); }
  [[nodiscard]] std::vector<HlsChunk> listed() const { return playlist_.listed(); }
  // Whether a player can start with it.
  [[nodiscard]] bool is_playable() const { return playlist_.is_playable(); }
  // Video has come that may not go on from the listed chunks, which may then be another event's.
  [[nodiscard]] bool is_in_doubt() const {
    return !has_ended_ && (has_leapt_ || playlist_.is_left_behind(mark_));
  }
  [[nodiscard]] Duration target() const { return playlist_.target(); }
  [[nodiscard]] bool has_had_captions() const { return has_had_captions_; }
  // How long the listed chunks play.
  [[nodiscard]] Duration listed_length() const { return playlist_.listed_length(); }
  // Null if it is not in the window.
  [[nodiscard]] const HlsChunk* find(std::string_view name) const { return playlist_.find(name); }
  // The chunk that this server has where another one has that name. Null if there is none.
  [[nodiscard]] const HlsChunk* counterpart_of(std::string_view name) const;
  [[nodiscard]] std::shared_ptr<const std::string> chunk(std::string_view name) const {
    return find(name) != nullptr ? find(name)->media : nullptr;
  }

 private:
  void begin(const Segment& first);
  void append(ByteView media);
  void finish(Duration length);
  void cut_short();
  void break_off();
  void count_pictures(ByteView media);
  void list(HlsChunk chunk);
  void list_own();
  // Its chunk that begins there, under a name of its own, since a server that lacks this rung lists another.
  [[nodiscard]] std::optional<HlsChunk> lend(SegmentId first) const;

  std::string rung_;
  HlsPlaylist playlist_;
  std::optional<HlsChunk> open_;
  std::deque<HlsChunk> unlisted_;
  std::deque<HlsChunk> latest_;        // Of its own, to lend.
  std::optional<SegmentId> borrowed_;  // Where the last chunk from go_on_with() begins.
  ChunkMark mark_;                     // Of the latest chunk.
  bool has_leapt_ = false;             // Since that began.
  bool is_verbatim_ = true;            // The open chunk.
  bool has_ended_ = false;
  std::optional<std::int64_t> last_dts_;
  Duration last_step_{};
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
  SegmentId last_id_ = 0;
};

}  // namespace mixcast
