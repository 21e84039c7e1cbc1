#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "protocol/delivery/clip.h"

namespace mixcast::delivery {

// Measures a downlink that the stream does not fill. A keyframe comes as a burst, so its last byte is later
// than other segments by the time that the line takes for it.
class KeyframeGauge {
 public:
  void note(Instant now, const Clip& clip) {
    const Duration age = now - clip.born;
    if (clip.keyframe) {
      before_ = last_;
      last_ = {.born = clip.born, .usual_age = std::exchange(least_age_, age)};
    }
    // A piece waits to be filled, so only its first segment compares with a keyframe.
    if (now - std::exchange(noted_, now) > kSameRead) least_age_ = std::min(least_age_, age);
    if (clip.born - last_.born > kSameFrame) return;
    last_.bytes += static_cast<std::int64_t>(clip.size);
    last_.took = age - last_.usual_age;
  }

  // None unless the last two were slow. One may have met a hiccup.
  [[nodiscard]] std::optional<Rate> bandwidth() const {
    if (std::min(last_.took, before_.took) < kLeastTime) return std::nullopt;
    return std::max(Rate::of(last_.bytes, last_.took), Rate::of(before_.bytes, before_.took));
  }

 private:
  static constexpr Duration kSameFrame = 20ms;
  static constexpr Duration kSameRead = 5ms;
  static constexpr Duration kLeastTime = 120ms;  // Beyond jitter.

  struct Burst {
    Instant born = kLongAgo;
    Duration usual_age{};
    std::int64_t bytes = 0;
    Duration took{};
  };

  Burst last_;
  Burst before_;
  Instant noted_ = kLongAgo;
  Duration least_age_ = kOverdue;  // Since the last keyframe.
};

}  // namespace mixcast::delivery
