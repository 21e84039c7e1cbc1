#pragma once

#include <algorithm>
#include <optional>

#include "base/units.h"

namespace mixcast::delivery {

// Measures the bandwidth of a downlink that the HTTP stream has filled. A live stream arrives at its own
// bitrate, which says nothing about the line. Only while a queue stands, which the clock frames reveal, is
// the arrival rate the line's.
//
// A full line drops packets. TCP then delivers nothing until a retransmission has come, and everything at
// once after it. So a reading is the mean since the queue began, and does not wait for the next bytes.
class Downlink {
 public:
  // `sent` is when the clock frame would have come through an empty line.
  void note_clock(Instant now, Instant sent) {
    next_clock_ = sent + kClockPeriod;
    queued_ = now - sent;
  }

  void note_bytes(Instant now, std::int64_t bytes) {
    const bool is_full = queued(now) > kQueueBegins;
    if (!is_full || since_ == kNever) {
      since_ = is_full ? now + kBurst : kNever;
      bytes_ = 0;
    }
    if (now <= since_) return;
    bytes_ += bytes;
    if (now - since_ <= kMostSpan) return;
    since_ += (now - since_) / 2;
    bytes_ /= 2;
  }

  // None unless the line is full.
  [[nodiscard]] std::optional<Rate> bandwidth(Instant now) const {
    if (now - kLeastSpan < since_ || queued(now) < kQueueCounts) return std::nullopt;
    return Rate::of(bytes_, now - since_);
  }

 private:
  static constexpr Duration kClockPeriod = 250ms;
  static constexpr Duration kQueueBegins = 80ms;
  static constexpr Duration kQueueCounts = 200ms;  // A keyframe alone can make a shorter queue.
  static constexpr Duration kLeastSpan = kClockPeriod;
  static constexpr Duration kMostSpan = 2000ms;  // Beyond it, the older half is forgotten.
  // The first bytes that are late may have been held back for any time, and are not counted.
  static constexpr Duration kBurst = 50ms;

  [[nodiscard]] Duration queued(Instant now) const {
    return std::max(queued_, now - std::min(next_clock_, now));
  }

  Instant next_clock_ = kNever;
  Duration queued_{};
  // The count begins with bytes that are late, so a line that only stops is not measured.
  Instant since_ = kNever;
  std::int64_t bytes_ = 0;
};

}  // namespace mixcast::delivery
