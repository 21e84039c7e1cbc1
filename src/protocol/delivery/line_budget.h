#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace mixcast::delivery {

// A downlink has one budget, which the stream, the viewer and the viewer's files share. So two sources never
// climb, and the viewer goes if they overfill the line (journal/page-buffer.md).
class LineBudget {
 public:
  // The viewer's files wait until the page has this buffer.
  static constexpr Duration kBufferForLoading = 900ms;
  // For which the stream keeps its rung, so that a viewer can take over.
  static constexpr Duration kHandover = 6000ms;

  explicit LineBudget(Instant now) : began_(now), sufficed_(now) {}

  // The viewer's files spoil the stream's measurement of the line, until a while after them.
  void note_loading(Instant now) { loads_until_ = now + kLongestLoading; }
  void note_loaded(Instant now) { loads_until_ = now + kAfterLoading; }

  void note_carried() { rests_until_ = kLongAgo; }

  // Ten times a second. Returns whether the viewer is to go.
  bool review(Instant now, Instant streamed, bool is_overfilled, bool is_short) {
    const bool has_video = now - streamed <= kNoVideo;
    // Most likely the line itself was down, and is as narrow as before.
    if (std::exchange(is_dry_, !has_video) && rests(now)) return true;
    if (!has_video || !is_overfilled) sufficed_ = now;
    if (now - sufficed_ <= kLongestOverload || !is_short) return false;
    rests_until_ = now + next_rest_;
    next_rest_ *= 2;
    loads_until_ = now + kLongestOverload;
    return true;
  }

  [[nodiscard]] static bool is_short(Duration buffer) { return buffer < kLeastBuffer; }
  [[nodiscard]] Instant loads_until() const { return loads_until_; }
  // Whether the page is to have no viewer for now.
  [[nodiscard]] bool rests(Instant now) const { return now < rests_until_ && !is_dry_; }
  // Whether the viewer's files may still wait for a buffer.
  [[nodiscard]] bool is_early(Instant now) const {
    return !(is_dry_ && now < rests_until_) && now - std::max(began_, rests_until_) < kLongestHeadStart;
  }

 private:
  static constexpr Duration kLongestLoading = 8000ms;
  static constexpr Duration kAfterLoading = 500ms;
  static constexpr Duration kLongestHeadStart = 5000ms;
  // A downlink that both sources have filled for so long, down to this buffer, keeps to the stream. Each rest
  // from the mesh is twice the last.
  static constexpr Duration kLongestOverload = 1000ms;
  static constexpr Duration kLeastBuffer = 700ms;
  static constexpr Duration kFirstRest = 60s;
  // From any edge. This interrupts a rest from the mesh, while the buffer still plays.
  static constexpr Duration kNoVideo = 1500ms;

  Instant began_;
  Instant sufficed_;
  Instant loads_until_ = kLongAgo;
  Instant rests_until_ = kLongAgo;
  Duration next_rest_ = kFirstRest;
  bool is_dry_ = false;
};

}  // namespace mixcast::delivery
