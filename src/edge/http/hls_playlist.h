#pragma once

#include <algorithm>
#include <deque>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "base/segment.h"
#include "edge/http/hls_cues.h"

namespace mixcast {

inline constexpr std::string_view kHlsPlaylistName = "live.m3u8";
inline constexpr std::size_t kLeastHlsChunks = 3;  // Chromium gives up on a live playlist with fewer.

struct HlsChunk {
  std::string name;
  ChunkMark mark;
  bool follows_skip = false;  // This server lacks something just before it.
  Duration length{};
  std::shared_ptr<std::string> media = std::make_shared<std::string>();
  std::optional<EventTime> date;  // Only in a stream with cues.
  std::vector<DateRange> ranges;
  SegmentId first = 0;
  Duration pictures{};     // From its first to the end of its last.
  bool stands_in = false;  // It is another rung's.
};

// What a ladder's playlists share, so that a chunk has one discontinuity number in all (RFC 8216, 6.2.4).
struct HlsBreaks {
  std::set<std::int64_t> before;  // The latest chunks before which any rung lacks something.
  std::int64_t lead = 0;          // How far any has come ahead of the origin's discontinuity number.
  std::int64_t lead_since = 0;    // The chunk from which that holds.
};

// A live media playlist (RFC 8216) that lists chunks under the origin's numbers.
//
// A playlist's numbers are consecutive. So a chunk that this server has missed is listed as a gap
// (EXT-X-GAP), which has no media. After a far jump, the new chunks wait until they fill a playlist, and then
// replace the old.
class HlsPlaylist {
 public:
  explicit HlsPlaylist(std::shared_ptr<HlsBreaks> breaks = std::make_shared<HlsBreaks>())
      : breaks_(std::move(breaks)) {}

  // As a chunk begins that follows a skip, so that the other rungs know before they list theirs.
  void expect_skip(const ChunkMark& mark);
  // The origin's. It never falls.
  void set_target(std::chrono::seconds target) { target_ = std::max(target_, target); }
  void add(HlsChunk chunk);
  void end();

  // Nothing until there is a chunk.
  [[nodiscard]] std::optional<std::string> text() const;
  [[nodiscard]] bool is_playable() const;
  // Whether it will be replaced, and not continued, if the next chunk has that mark.
  [[nodiscard]] bool is_left_behind(const ChunkMark& next) const;
  [[nodiscard]] Duration target() const { return target_; }
  [[nodiscard]] Duration listed_length() const { return length_of(first_listed_, end_listed_); }
  // Without the gaps.
  [[nodiscard]] std::vector<HlsChunk> listed() const;
  // Null if it is not kept.
  [[nodiscard]] const HlsChunk* find(std::string_view name) const;
  [[nodiscard]] const HlsChunk* find_if(const auto& fits) const {
    const auto found = std::ranges::find_if(chunks_, fits);
    return found == chunks_.end() ? nullptr : &*found;
  }

 private:
  struct Entry : HlsChunk {
    std::int64_t sequence = 0;
    std::int64_t discontinuities = 0;
    bool after_break = false;
  };

  [[nodiscard]] bool is_far_ahead(const ChunkMark& next) const;
  void fill_up_to(const ChunkMark& next);
  [[nodiscard]] Entry number(HlsChunk chunk) const;
  void slide();
  [[nodiscard]] Duration length_of(std::size_t from, std::size_t to) const;

  std::shared_ptr<HlsBreaks> breaks_;
  std::deque<Entry> chunks_;
  std::deque<DateRange> ranges_;
  std::size_t first_listed_ = 0;
  std::size_t end_listed_ = 0;
  std::chrono::seconds target_{};
  bool ended_ = false;
};

}  // namespace mixcast
