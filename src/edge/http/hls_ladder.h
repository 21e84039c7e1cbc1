#pragma once

#include "base/ladder.h"
#include "edge/http/hls.h"
#include "edge/http/stream_window.h"
#include "protocol/mesh/viewer_types.h"

namespace mixcast {

// A ladder as HLS. All rungs are cut at the origin's marks, so their chunks have the same names and numbers.
//
//   live.m3u8          the master playlist
//   RUNG/FILE          that rung's media playlist and chunks, with all audio
//   RUNG/PID/FILE      the same with one track
//   RUNG/LANG/FILE     the same with the audio in that language, whatever its PID
class HlsLadder {
 public:
  // That of the run which begins there. It is empty while it is not known, and the run's pieces then wait.
  void set_ladder(const Ladder& ladder, SegmentId run = 0);
  // Each verified piece, in any order. A rung ends with its piece of size 0.
  void add(Instant now, const Body& piece);
  // For the rungs whose own end has not come.
  void end();
  // Lets the players of whichever has stopped, the ladder or the whole stream, go on with the other.
  void join(Hls& whole);

  // Whether the newest video is a ladder's.
  [[nodiscard]] bool is_on() const { return is_on_; }
  // Of a rung that is in the ladder, or the master.
  [[nodiscard]] bool is_playlist(std::string_view path) const;
  // Nothing until it has a chunk.
  [[nodiscard]] std::optional<std::string> playlist(std::string_view path);
  // Null if it is not in the window.
  [[nodiscard]] std::shared_ptr<const std::string> chunk(std::string_view path);
  [[nodiscard]] Duration listed_length() const;
  // Null if the path is in no rung's folder.
  [[nodiscard]] const Hls* rung_at(std::string_view path) const;

 private:
  // The pieces with one number. Another run of the origin may give that to another rung.
  struct Feed {
    stream::Window window;
    std::deque<Segment> waiting;
    SegmentId serial = 0;  // Of the last piece,
    SegmentId next = 0;    // and one past its last segment.
    SegmentId last = 0;    // That has left `waiting`.
    bool has_ended = false;
    std::optional<SegmentId> end;  // If no piece is missing just before it.
  };

  void unpack(Instant now, const Body& piece, Feed& feed);
  // `is_over`: no more marks will come.
  void advance(bool is_over);
  void advance(Feed& feed, Rung number, bool is_over);
  // The rung that has this number in that segment's run. Null if it is not known.
  [[nodiscard]] Hls* rung_of(Rung number, SegmentId id);
  // The ladder's rungs with video: from that place down, and then upward.
  [[nodiscard]] std::vector<const Hls*> nearest_to(std::size_t place);
  [[nodiscard]] Hls& rung_named(const std::string& name) {
    return rungs_.try_emplace(name, name, breaks_).first->second;
  }
  [[nodiscard]] std::optional<std::string> master();
  [[nodiscard]] std::shared_ptr<const std::string> track_of(const std::shared_ptr<const std::string>& chunk,
                                                            std::string_view folder);

  Ladder ladder_;
  SegmentId run_ = 0;
  Ladder earlier_;                             // Before that run.
  std::map<std::string, std::size_t> places_;  // The last that each name had.
  bool is_on_ = false;
  EventTime newest_;
  std::map<Rung, Feed> feeds_;
  std::shared_ptr<HlsBreaks> breaks_ = std::make_shared<HlsBreaks>();
  std::map<std::string, Hls, std::less<>> rungs_;  // By name.
  // Of the latest switch points. An empty version carries no mark, so its rung takes another's.
  std::map<SegmentId, std::optional<ChunkMark>> marks_;
  std::optional<std::string> master_;  // Until the next chunk.
  // By chunk and PID.
  std::map<std::weak_ptr<const std::string>, std::map<int, std::shared_ptr<const std::string>>,
           std::owner_less<>>
      tracks_;
};

}  // namespace mixcast
