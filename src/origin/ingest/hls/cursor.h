#pragma once

#include <deque>
#include <span>

#include "origin/ingest/hls/playlist.h"

namespace mixcast::ingest::hls {

// Our place in a live playlist.
//
// A playlist that lists nothing new has stalled, or is a cache's old copy, or is that of a packager which has
// begun anew. A restart may reuse numbers and names. So it is known by an unknown name under our last number,
// by an end before all that was listed with that, or by staying behind for longer than a cache would. Where
// numbers and names disagree, names win: with byte ranges, FFmpeg numbers every playlist from 0.
class Cursor {
 public:
  struct News {
    std::span<const Entry> entries;
    bool has_restarted = false;
    std::int64_t missed = 0;  // Segments that have left the playlist unseen, or numbers that were skipped.
  };

  // It begins with the newest segment, or the first of a packager that has just begun. Or else with the next.
  // The number `shared` counts as the newest if it is one of the last three.
  explicit Cursor(bool takes_newest, std::optional<std::int64_t> shared = {})
      : takes_newest_(takes_newest), shared_(shared) {}

  // What is listed after our place. A restart or a miss is told once.
  [[nodiscard]] News review(Instant now, const Playlist& playlist);
  // One of those has been fetched, or given up.
  void pass(const Entry& entry);

 private:
  [[nodiscard]] bool is_renumbered(const Playlist& playlist) const;
  [[nodiscard]] bool has_restarted(Instant now, const Playlist& playlist);

  bool takes_newest_;
  std::optional<std::int64_t> shared_;
  std::optional<std::int64_t> next_;
  std::deque<std::string> names_;  // Of the segments before that, the newest first.
  std::int64_t window_start_ = 0;  // The first number in the latest playlist that had news.
  Instant behind_since_ = kNever;
};

}  // namespace mixcast::ingest::hls
