#pragma once

#include <deque>

#include "base/units.h"

namespace mixcast {

// The rate of a rising count of bytes, over the last few seconds.
class RateMeter {
 public:
  void note(Instant now, std::uint64_t total_bytes) {
    if (marks_.empty() || now - marks_.back().time >= 900ms) marks_.push_back({now, total_bytes});
    if (marks_.size() > kMarks) marks_.pop_front();
  }

  // Zero until there is enough to tell.
  [[nodiscard]] Rate rate() const {
    if (marks_.size() < 3) return {};
    return Rate::of(static_cast<std::int64_t>(marks_.back().bytes - marks_.front().bytes),
                    marks_.back().time - marks_.front().time);
  }

 private:
  static constexpr std::size_t kMarks = 6;
  struct Mark {
    Instant time;
    std::uint64_t bytes = 0;
  };
  std::deque<Mark> marks_;
};

}  // namespace mixcast
