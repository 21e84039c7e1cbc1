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

  // The page's thread has not run since `due`. It reads as late, which says nothing about the line. Hold-ups
  // add up, and it catches up at half the pace of the time in which it runs.
  void note_held_up(Instant now, Instant due) {
    const Instant from = std::max(due, held_up_at_);
    held_up_ = std::min(held_up(from) + (now - from), kMostHeldUp);
    held_up_at_ = now;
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

  [[nodiscard]] Duration queued(Instant now) const {
    const Duration late = std::max(queued_, now - std::min(next_clock_, now));
    return std::max<Duration>(late - held_up(now), 0ms);
  }

 private:
  static constexpr Duration kClockPeriod = 250ms;
  static constexpr Duration kQueueBegins = 80ms;
  static constexpr Duration kQueueCounts = 200ms;  // A keyframe alone can make a shorter queue.
  static constexpr Duration kLeastSpan = kClockPeriod;
  static constexpr Duration kMostSpan = 2000ms;  // Beyond it, the older half is forgotten.
  // The first bytes that are late may have been held back for any time, and are not counted.
  static constexpr Duration kBurst = 50ms;
  static constexpr Duration kMostHeldUp = 1000ms;  // So a busy page still finds a narrow line.

  [[nodiscard]] Duration held_up(Instant now) const {
    return std::max<Duration>(held_up_ - (now - held_up_at_) / 2, 0ms);
  }

  Duration held_up_{};
  Instant held_up_at_ = kLongAgo;
  Instant next_clock_ = kNever;
  Duration queued_{};
  // The count begins with bytes that are late, so a line that only stops is not measured.
  Instant since_ = kNever;
  std::int64_t bytes_ = 0;
};

}  // namespace mixcast::delivery
