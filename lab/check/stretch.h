#pragma once

#include "lab/check/moment.h"
#include "lab/check/picture.h"

namespace mixcast::lab {

// A time in which a viewer runs and is neither paused nor cut off.
class Stretch {
 public:
  struct Join {
    Duration process_started;
    std::size_t first_played;  // Its place among the publications.
  };

  // Without `join`, a fault has just ended.
  Stretch(Duration began, std::optional<Join> join) : began_(began), join_(join) {}

  // For each segment as it is played, due or not.
  void note_age(Duration age) { first_age_ = first_age_.value_or(age); }
  // For each segment in turn, once it is 6 s old. Those that are not due are ignored.
  void settle(const Moment& now, std::size_t index, const Fate& fate);
  // For each that is still younger when the stretch ends.
  void trail(const Moment& now, std::size_t index, const Fate& fate);
  void end(const Moment& now);

  [[nodiscard]] Duration began() const { return began_; }

 private:
  void count_ages(const Moment& now, const Publication& segment, const Fate& fate);
  void count_timeliness(const Moment& now, const Publication& segment, const Fate& fate);
  void judge(const Moment& now, Duration lost);
  [[nodiscard]] Duration lost_after_fault(const RunFacts& facts) const;
  [[nodiscard]] bool is_backlog(const Publication& segment) const;
  [[nodiscard]] Phase phase_of(const Publication& segment) const;
  void keep_if_slow(const Moment& now, std::uint16_t decode_ms);
  [[nodiscard]] int decode_p99_ms();

  Duration began_;
  std::optional<Join> join_;
  int due_ = 0;
  int backlog_ = 0;  // Of those due.
  int missed_ = 0;
  int late_ = 0;  // Of those missed.
  int glitches_ = 0;
  Span misses_;  // The births of the first and the last.
  Picture picture_;
  std::optional<Duration> first_age_;
  std::optional<Duration> first_due_age_;
  std::vector<std::uint16_t> slowest_;  // A heap of decode ages, the least on top.
};

}  // namespace mixcast::lab
