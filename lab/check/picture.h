#pragma once

#include "lab/check/fate.h"

namespace mixcast::lab {

// What a fan sees of a run of segments: the contract's glitches, and the time without a moving picture.
class Picture {
 public:
  // Each published segment goes to one of these, in turn. see() tells whether it was a glitch.
  bool see(const Publication& segment, const Fate& fate);
  void excuse(const Publication& segment, const Fate& fate);
  // For those that follow the last one due: a broken picture stays lost until a keyframe among them is
  // played.
  void trail(const Publication& segment, const Fate& fate);

  // From a segment that was not played to the next played keyframe.
  [[nodiscard]] bool broken() const { return broken_; }
  [[nodiscard]] Duration lost() const { return lost_; }
  // The time that the seen segments span, less what excused ones cut out of it.
  [[nodiscard]] Duration span() const { return span_; }

 private:
  // Returns the time since the last birth.
  Duration advance_to(const Publication& segment, const Fate& fate);

  Pace pace_;
  std::optional<Duration> last_born_;
  Duration lost_{};
  Duration span_{};
  bool broken_ = false;
};

}  // namespace mixcast::lab
