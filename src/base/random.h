#pragma once

#include <array>
#include <cstdint>

#include "base/units.h"

namespace mixcast {

// All of a node's randomness, keys included, grows from one seed, so that a simulation replays.
using Seed = std::array<std::uint8_t, 32>;

// SplitMix64 with our own distributions: the standard ones differ between libraries. Not for secrets.
class Random {
 public:
  explicit Random(std::uint64_t state) : state_(state) {}

  std::uint64_t next() {
    std::uint64_t z = state_ += 0x9e3779b97f4a7c15;
    z = (z ^ (z >> 30)) * 0xbf58476d1ce4e5b9;
    z = (z ^ (z >> 27)) * 0x94d049bb133111eb;
    return z ^ (z >> 31);
  }
  // In [0, bound), for a bound below 2^32.
  std::uint32_t below(std::uint64_t bound) {
    return static_cast<std::uint32_t>((next() >> 32) * bound >> 32);
  }
  // In [0, 1).
  double unit() { return static_cast<double>(next() >> 11) * 0x1p-53; }
  double between(double low, double high) { return low + (high - low) * unit(); }
  Duration between(Duration low, Duration high) { return from_ms(between(to_ms(low), to_ms(high))); }
  bool chance(double probability) { return unit() < probability; }

 private:
  std::uint64_t state_;
};

}  // namespace mixcast
