#pragma once

#include <algorithm>
#include <array>

#include "base/units.h"

namespace mixcast {

// How many bytes were sent when, over the last four seconds.
class SendHistory {
 public:
  void note_sent(Instant now, std::size_t bytes) {
    const std::int64_t step = step_of(now);
    for (step_ = std::max<std::int64_t>(step_, step - kSteps); step_ < step;)
      totals_[++step_ % kSteps] = total_;
    total_ += static_cast<std::uint32_t>(bytes);
  }

  [[nodiscard]] std::int64_t between(Instant from, Instant to) const { return total_by(to) - total_by(from); }
  [[nodiscard]] std::int64_t since(Instant from) const { return total_ - total_by(from); }

 private:
  static constexpr Duration kStep = 8ms;
  static constexpr std::int64_t kSteps = 512;

  static std::int64_t step_of(Instant time) { return (time - kLongAgo) / kStep; }
  [[nodiscard]] std::uint32_t total_by(Instant time) const {
    const std::int64_t step = step_of(time + kStep / 2);
    return step > step_ ? total_ : totals_[std::max(step, step_ - kSteps + 1) % kSteps];
  }

  std::array<std::uint32_t, kSteps> totals_{};  // By the start of each step. They wrap.
  std::int64_t step_ = 0;
  std::uint32_t total_ = 0;
};

}  // namespace mixcast
