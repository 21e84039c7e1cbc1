#pragma once

#include <algorithm>
#include <array>

#include "base/units.h"

namespace mixcast {

// Counts ages in fixed buckets, which can be added up across hosts and over time, as percentiles cannot.
struct AgeHistogram {
  // Inclusive upper bounds.
  static constexpr std::array<Duration, 20> kBounds = {50ms,   100ms, 150ms, 200ms,  250ms,  300ms,  400ms,
                                                       500ms,  650ms, 800ms, 1000ms, 1250ms, 1500ms, 2s,
                                                       2500ms, 3s,    4s,    6s,     10s,    30s};

  void add(Duration age, std::int64_t times = 1) {
    counts[std::ranges::lower_bound(kBounds, age) - kBounds.begin()] += times;
    sum_ms += times * ((std::max(age, Duration{}) + 500us) / 1ms);
  }

  std::array<std::uint64_t, kBounds.size() + 1> counts{};  // The last is for all above.
  std::int64_t sum_ms = 0;
};

}  // namespace mixcast
