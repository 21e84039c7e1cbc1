#pragma once

#include "base/rate_meter.h"
#include "media/input_format.h"
#include "protocol/mesh/segments/burst.h"

namespace mixcast {

// Measures what the encoder sends, since it last connected.
class InputMeter {
 public:
  void add(Instant now, const Segment& segment);

  // Whether pictures come.
  [[nodiscard]] bool live(Instant now) const { return flows(now) && !lacks_pictures(now); }
  // Whether only other things do, such as sound.
  [[nodiscard]] bool lacks_pictures(Instant now) const;
  // These are zero while there is no input, or too little to tell.
  [[nodiscard]] Rate rate(Instant now) const;
  [[nodiscard]] Duration keyframe_interval(Instant now) const;
  // How long the largest frames of late take to pass a booked uplink.
  [[nodiscard]] Duration burst(Instant now) const { return live(now) ? longest_burst_.value : Duration{}; }
  [[nodiscard]] InputFormat format(Instant now) const {
    return live(now) ? sniffer_.format() : InputFormat{};
  }

 private:
  // Scene cuts bring extra keyframes, so the latest value alone would make advice flicker.
  struct Peak {
    Duration value{};
    Instant seen = kLongAgo;

    void note(Instant now, Duration latest);
  };

  [[nodiscard]] bool flows(Instant now) const;

  FormatSniffer sniffer_;
  RateMeter rate_;
  std::uint64_t bytes_ = 0;
  Instant last_input_ = kLongAgo;
  Instant last_picture_ = kLongAgo;
  EventTime last_keyframe_;
  EventTime last_born_;
  Burst burst_;
  Peak longest_interval_;
  Peak longest_burst_;
};

}  // namespace mixcast
