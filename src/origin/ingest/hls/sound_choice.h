#pragma once

#include <deque>

#include "origin/ingest/hls/segment_reader.h"

namespace mixcast::ingest::hls {

// Makes one track of the copies that several variants have of the same sound. It is that of the highest
// variant which has any at the time.
class SoundChoice {
 public:
  explicit SoundChoice(std::size_t best) : heard_(best) {}

  // For every copy's frames, as they go out. Returns those that are heard.
  [[nodiscard]] std::vector<Frame> pass(Instant due, Frame frame, bool may_step_down);

 private:
  struct Spare {
    Instant due;
    Frame frame;
  };

  std::size_t heard_;          // The track.
  Instant latest_ = kLongAgo;  // When its last frame was due.
  std::deque<Spare> spares_;   // Lower variants' frames since.
};

}  // namespace mixcast::ingest::hls
