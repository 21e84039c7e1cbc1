#pragma once

#include "lab/check/moment.h"

namespace mixcast::lab {

// What became of one published segment at one viewer.
struct Fate {
  std::uint16_t decode_ms = kMaxAge / 1ms;
  std::int16_t flight_ms = 0;
  wire::Holdup holdup = wire::Holdup::kRepair;  // If it is never decoded, repair has failed.
  bool played = false;
  bool on_time = false;
};

// A time in which a viewer runs and is neither paused nor cut off.
class Stretch {
 public:
  // `first_played` is the place of the viewer's first segment, or nothing if a fault has just ended.
  Stretch(Duration began, std::optional<std::size_t> first_played)
      : began_(began), first_played_(first_played) {}

  // For each segment in turn, once it is 6 s old. Those that are not due are ignored.
  void settle(const Moment& now, std::size_t index, const Fate& fate);
  void end(const Moment& now);

 private:
  [[nodiscard]] Phase phase_of(const Publication& segment) const;
  void keep_if_slow(const Moment& now, std::uint16_t decode_ms);
  [[nodiscard]] int decode_p99_ms();

  Duration began_;
  std::optional<std::size_t> first_played_;
  int due_ = 0;
  int missed_ = 0;
  int late_ = 0;                        // Of those missed.
  Span misses_;                         // The births of the first and the last.
  std::vector<std::uint16_t> slowest_;  // A heap of decode ages, the least on top.
};

}  // namespace mixcast::lab
