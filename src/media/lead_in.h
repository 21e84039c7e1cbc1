#pragma once

#include "base/segment.h"
#include "media/stream_reader.h"

namespace mixcast {

// What an input sends before its first keyframe, with which the published stream must begin. If the encoder
// has begun with its sound, that is kept for the recording. Of a stream that was joined in its middle, it is
// only counted.
class LeadIn {
 public:
  static constexpr Duration kPriming = 50ms;  // The silence with which an encoder of AAC begins.

  struct Loss {
    Duration sound{};
    int pictures = 0;
  };

  void add(Instant born, ByteView packets);
  // At the keyframe. The first cut is marked as a place to begin, and they no longer count as a loss.
  [[nodiscard]] std::vector<Cut> take_early_sound();
  [[nodiscard]] const Loss& loss() const { return loss_; }

 private:
  StreamReader reader_;
  std::optional<int> measured_pid_;
  Loss loss_;
  std::vector<Cut> cuts_;
  bool is_early_sound_ = true;
};

}  // namespace mixcast
