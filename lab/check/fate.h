#pragma once

#include "lab/check/pace.h"
#include "lab/record/decode_ages.h"

namespace mixcast::lab {

// What became of one published segment at one viewer. Ages are rounded up to a millisecond.
struct Fate {
  static constexpr std::uint16_t kNeverMs = kMaxAge / 1ms;

  std::uint16_t decode_ms = kNeverMs;
  std::uint16_t play_ms = kNeverMs;
  std::int16_t flight_ms = 0;
  wire::Holdup holdup = wire::Holdup::kRepair;  // If it is never decoded, repair has failed.
  bool played : 1 = false;
  bool on_time : 1 = false;
  bool catching_up : 1 = false;
  Rung rung : 3 = kWholeStream;  // If it was not played: that of the last one that was.
  bool narrowed : 1 = false;     // Its downlink had just narrowed, which excuses it.

  [[nodiscard]] Play play_of(const Publication& segment) const {
    return {.born = segment.born, .age = 1ms * play_ms, .catching_up = catching_up};
  }
};

}  // namespace mixcast::lab
