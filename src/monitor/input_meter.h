#pragma once

#include "monitor/input_format.h"
#include "monitor/rate_meter.h"

namespace mixcast {

// Measures what the encoder sends, since it last connected.
class InputMeter {
 public:
  void add(Instant now, const Segment& segment);

  [[nodiscard]] bool live(Instant now) const;
  // Both are zero while there is no input, or too little to tell.
  [[nodiscard]] Rate rate(Instant now) const;
  [[nodiscard]] Duration keyframe_interval(Instant now) const;
  [[nodiscard]] InputFormat format(Instant now) const {
    return live(now) ? sniffer_.format() : InputFormat{};
  }

 private:
  FormatSniffer sniffer_;
  RateMeter rate_;
  std::uint64_t bytes_ = 0;
  Instant last_input_ = kLongAgo;
  Instant last_keyframe_ = kLongAgo;
  Duration longest_interval_{};
  Instant longest_ended_ = kLongAgo;
};

}  // namespace mixcast
