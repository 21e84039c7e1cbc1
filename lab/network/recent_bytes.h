#pragma once

#include <array>
#include <numeric>

#include "lab/scenario/hosts.h"

namespace mixcast::lab {

// Bytes over the last 5 s, to the nearest whole second.
class RecentBytes {
 public:
  void add(Duration now, int bytes) {
    for (; second_ < second_of(now); ++second_) buckets_[(second_ + 1) % kSeconds] = 0;
    buckets_[second_ % kSeconds] += bytes;
  }

  [[nodiscard]] std::int64_t sum(Duration now) const {
    RecentBytes aged = *this;
    aged.add(now, 0);
    return std::reduce(aged.buckets_.begin(), aged.buckets_.end(), std::int64_t{0});
  }

 private:
  static constexpr std::uint32_t kSeconds = 6;  // The newest has only begun.

  static std::uint32_t second_of(Duration now) { return std::max(now, Duration{0}) / 1s; }

  std::uint32_t second_ = 0;
  std::array<std::uint32_t, kSeconds> buckets_{};
};

}  // namespace mixcast::lab
