#pragma once

#include "lab/check/moment.h"
#include "lab/check/picture.h"

namespace mixcast::lab {

// whole_share and patchy_share: how one viewer played each 5 s of an overload, in which promise 3 owes
// nothing. A window whose segments all come out, but follow a gap with no keyframe between, is patchy.
class OverloadWindows {
 public:
  OverloadWindows(const RunFacts& facts, const ViewerFacts& viewer);

  // For each segment in turn, once it is 6 s old. `free_since` is when the viewer started or its last pause
  // or cut ended, and nothing during one.
  void settle(const Moment& now, const Publication& segment, const Fate& fate,
              std::optional<Duration> free_since);
  // Counts the open window if all of it was born before `born`.
  void close_before(const Moment& now, Duration born, std::optional<Duration> free_since);

 private:
  struct Window {
    Span births;
    bool any_played = false;
    bool flawless = true;
  };

  Span covered_;  // Whole windows only.
  Picture picture_;
  std::optional<Window> open_;
};

}  // namespace mixcast::lab
