#include "protocol/tracking/clock_bounds.h"

#include <algorithm>

namespace mixcast::tracking {
namespace {

// Two ordinary crystals part by at most 100 parts in a million.
constexpr int kDriftDivisor = 10'000;
// What a trip takes beyond twice this is a queue, and a home's queue is on the way out.
constexpr Duration kLongestWayBack = 150ms;

Duration offset(EventTime reading, Instant at) { return reading.time_since_epoch() - at.time_since_epoch(); }

}  // namespace

void ClockBounds::observe(Instant sent, EventTime reading, Instant arrived) {
  const Duration low = offset(reading, std::max(sent, arrived));
  const Duration high = offset(reading, sent);
  if (!known()) return settle(arrived, low, high);

  const Duration drift = drift_until(arrived);
  const Duration both_low = std::max(low, low_ - drift);
  const Duration both_high = std::min(high, high_ + drift);
  // Intervals that do not meet mean that a clock has stepped, and then only the new one is true.
  if (both_low > both_high) return settle(arrived, low, high);
  settle(arrived, both_low, both_high);
}

void ClockBounds::observe_reached(Instant now, EventTime reading) {
  const Duration low = offset(reading, now);
  if (low <= low_) return;
  // If even the upper bound was too low, it may be so by as much again.
  const Duration high = high_ + drift_until(now);
  settle(now, low, low <= high ? high : low + (low - high));
}

EventTime ClockBounds::latest(Instant now) const {
  return EventTime{now.time_since_epoch() + high_ + drift_until(now)};
}

Duration ClockBounds::drift_until(Instant now) const {
  return std::max(now - updated_, Duration{}) / kDriftDivisor;
}

void ClockBounds::settle(Instant now, Duration low, Duration high) {
  low_ = low;
  high_ = high;
  estimate_ = low + std::min((high - low) / 2, kLongestWayBack);
  updated_ = now;
}

}  // namespace mixcast::tracking
