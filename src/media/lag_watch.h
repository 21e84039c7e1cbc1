#pragma once

#include <deque>
#include <optional>

#include "base/units.h"

namespace mixcast {

// Follows how far a source lags behind its own timestamps, so that a narrow line cannot pass old video off as
// live. Once that is more than any encoder's buffer explains, the source is *behind*: births then advance
// only as fast as the timestamps, until it has caught up.
//
// A source that has lost time for good never catches up, and is live all the same. Its lag *stands still*: it
// keeps coming back to one floor, while on a narrow line it grows or shrinks. Lag that stands still is
// forgiven, and with it any drift of up to 1%. Timestamps that have never kept pace are not believed.
class LagWatch {
 public:
  // What is known of a queue on the line.
  enum class Queue : std::uint8_t { kUnknown, kLikely, kCertain };

  // For each frame, with the birth that it would otherwise get. Returns whether a source that seemed behind
  // has proved to be live.
  bool handle_frame(Instant now, std::optional<std::int64_t> dts, Instant born, Queue queue);
  // Other signs say that the input is live. They are believed if it has only paused, and made up for nothing.
  void suggest_live();
  // The input is known to be live, whatever its lag does.
  void declare_live();

  // Whether the latest frame came on time.
  [[nodiscard]] bool keeps_pace() const;
  // While the source is behind: the latest frame's birth.
  [[nodiscard]] std::optional<Instant> latest_birth() const;
  // The lag that has been forgiven, less long pauses, drift and what was made up for. It may be a queue.
  [[nodiscard]] Duration forgiven() const { return forgiven_; }

 private:
  struct Sample {
    Instant at;
    Duration lag;
  };

  [[nodiscard]] bool stands_still(Instant now, Queue queue) const;
  [[nodiscard]] bool resumes_its_batches(Duration lag) const;
  void forgive(Duration lag);

  std::optional<std::int64_t> dts_;
  int frames_without_time_ = 0;
  Instant began_;
  Instant due_;   // Of the latest frame, by the timestamps.
  Instant born_;  // Of the latest frame.
  std::deque<Sample> recent_;
  Duration longest_pause_{};  // Since the lag was last nothing.
  bool has_gained_ = false;   // Since that pause.
  Duration after_pause_{};    // The lag with which it ended.
  Duration batch_pause_{};    // The latest that it made up for at once, as between two batches.
  Duration forgiven_{};
  bool believed_ = false;
  bool behind_ = false;
};

}  // namespace mixcast
