#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <numeric>
#include <vector>

#include "base/units.h"

namespace mixcast::lab {

// Counts durations, rounded up to a whole `step`. Any above `limit` counts as `limit`.
class Histogram {
 public:
  Histogram(Duration step, Duration limit) : step_(step), last_bin_(limit / step) {}

  void add(Duration value) {
    const std::size_t bin = bin_of(value);
    if (bin >= bins_.size()) bins_.resize(bin + 1);
    ++bins_[bin];
  }
  void merge(const Histogram& other) {
    bins_.resize(std::max(bins_.size(), other.bins_.size()));
    for (std::size_t bin = 0; bin < other.bins_.size(); ++bin) bins_[bin] += other.bins_[bin];
  }

  [[nodiscard]] std::int64_t count() const { return count_from(Duration::zero()); }
  [[nodiscard]] std::int64_t count_from(Duration least) const {
    return std::accumulate(bins_.begin() + std::min(bin_of(least), bins_.size()), bins_.end(),
                           std::int64_t{0});
  }
  // The least value that at least `share` of all do not exceed. Zero when empty.
  [[nodiscard]] Duration percentile(double share) const {
    auto left = static_cast<std::int64_t>(std::ceil(share * static_cast<double>(count()) - 1e-6));
    for (std::size_t bin = 0; bin < bins_.size(); ++bin) {
      left -= bins_[bin];
      if (left <= 0 && bins_[bin] > 0) return step_ * bin;
    }
    return {};
  }

 private:
  [[nodiscard]] std::size_t bin_of(Duration value) const {
    return std::clamp<std::int64_t>((value + step_ - 1us) / step_, 0, last_bin_);
  }

  Duration step_;
  std::int64_t last_bin_;
  std::vector<std::int64_t> bins_;
};

}  // namespace mixcast::lab
