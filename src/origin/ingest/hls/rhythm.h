#pragma once

#include "origin/ingest/hls/playlist.h"

namespace mixcast::ingest::hls {

// When to read a playlist. Each wait after a segment is listed adds to every viewer's delay, so it looks
// often around the moment at which the next one is due, and seldom otherwise.
class Rhythm {
 public:
  // After the look that began at `now`.
  [[nodiscard]] Instant next_look(Instant now, const Playlist& playlist, bool has_grown);

 private:
  std::optional<Instant> found_nothing_at_;  // At the last look.
  Instant expected_by_ = kLongAgo;
  Duration step_{};  // Until then.
};

}  // namespace mixcast::ingest::hls
