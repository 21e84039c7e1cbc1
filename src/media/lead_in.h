#pragma once

#include "base/segment.h"
#include "media/stream_reader.h"

namespace mixcast {

// What an input sends before its first keyframe, with which the published stream must begin. Its sound is
// kept for the recording. Its pictures cannot be decoded, and are only counted.
class LeadIn {
 public:
  static constexpr Duration kPriming = 50ms;  // The silence with which an encoder of AAC begins.
  // An input may have no picture for hours. Its event does not begin earlier than this before the first.
  static constexpr Duration kLongestHeadStart = 1min;

  struct Loss {
    Duration sound{};
    int pictures = 0;
  };

  // Without this the stored stream must be the input, byte for byte. So where pictures had to be cut out of
  // the sound, its cuts are marked, and only a file that is made of that stream gets them.
  void allow_editing() { may_edit_ = true; }
  [[nodiscard]] static bool is_marked(ByteView cut);
  void add(Instant born, ByteView packets);
  // At the keyframe, with the tables that lead it, or when none will come.
  void end(ByteView tables);
  // The first cut is marked as a place to begin, and they no longer count as a loss.
  [[nodiscard]] std::vector<Cut> take_early_sound();
  [[nodiscard]] const Loss& loss() const { return loss_; }

 private:
  StreamReader reader_;
  std::optional<int> measured_pid_;
  Loss loss_;
  std::vector<Cut> cuts_;
  bool may_edit_ = false;
  bool needs_editing_ = false;
  Duration too_early_{};
};

}  // namespace mixcast
