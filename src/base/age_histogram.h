#pragma once

#include <algorithm>
#include <array>

#include "base/units.h"

namespace mixcast {

// Counts ages in fixed buckets, which can be added up across hosts and over time, as percentiles cannot.
struct AgeHistogram {
  // Inclusive upper bounds, up to the age beyond which nothing is played.
  static constexpr std::array<Duration, 17> kBounds = {50ms,   100ms, 150ms, 200ms, 250ms,  300ms,
                                                       400ms,  500ms, 650ms, 800ms, 1000ms, 1250ms,
                                                       1500ms, 2s,    3s,    4s,    6s};

  void add(Duration age) {
    ++counts[std::ranges::lower_bound(kBounds, age) - kBounds.begin()];
    sum += std::max(age, Duration{});
  }

  std::array<std::uint64_t, kBounds.size() + 1> counts{};  // The last is for all above.
  Duration sum{};
};

}  // namespace mixcast
