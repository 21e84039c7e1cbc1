#pragma once

#include "media/skip_finder.h"
#include "viewer/player/progress.h"

namespace mixcast::lab::web {

// What a page gets of its viewer's events, as from the real worker (`Showing` and its `Feed`). The stream
// ends at a break, and the next begins with a keyframe.
class ViewerFeed {
 public:
  struct Handed {
    Played played;
    std::optional<SegmentId> follows;  // The number before it, unless there was a break.
  };

  [[nodiscard]] std::optional<Handed> take(Instant now, ViewerEvent event) {
    event = unless_too_late(now, std::move(event));
    progress_.note(now, event);
    auto* played = std::get_if<Played>(&event);
    if (played == nullptr) return std::nullopt;
    if (skips_.follows_skip(played->segment)) last_.reset();
    if (!last_ && !played->segment.keyframe) return std::nullopt;
    const auto follows = std::exchange(last_, played->segment.id);
    return Handed{std::move(*played), follows};
  }

  [[nodiscard]] Progress::State state(Instant now) const { return progress_.state(now); }

 private:
  Progress progress_;
  SkipFinder skips_;
  std::optional<SegmentId> last_;
};

}  // namespace mixcast::lab::web
