#pragma once

#include "lab/report/report.h"

namespace mixcast::lab {

// To six places, and 0 when there is no whole.
inline double ratio(std::int64_t part, std::int64_t whole) {
  return whole == 0 ? 0 : std::round(1e6 * static_cast<double>(part) / static_cast<double>(whole)) / 1e6;
}

// The keys that explain the main figures: first violations, who was slow, and the series over time.
Json details(const RunFacts& facts, const Tally& tally);

}  // namespace mixcast::lab
