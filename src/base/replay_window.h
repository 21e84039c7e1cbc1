#pragma once

#include <cstdint>

namespace mixcast {

// Lets each counter through once, if it is at most 63 behind the newest.
class ReplayWindow {
 public:
  // The counter that ends in these bits, as in QUIC (RFC 9000, A.3), except that nearly all of the range lies
  // ahead: what is behind the window would be refused anyway. A link survives 65,000 losses in a row.
  [[nodiscard]] std::uint64_t expand(std::uint16_t low_bits) const {
    const std::uint64_t oldest = next_ > kWidth ? next_ - kWidth : 0;
    return oldest + static_cast<std::uint16_t>(low_bits - oldest);
  }

  [[nodiscard]] bool is_fresh(std::uint64_t counter) const {
    if (counter >= next_) return true;
    const std::uint64_t age = next_ - 1 - counter;
    return age < kWidth && (seen_ >> age & 1) == 0;
  }

  // Only for a fresh counter that has proved authentic.
  void record(std::uint64_t counter) {
    if (counter >= next_) {
      const std::uint64_t advance = counter + 1 - next_;
      seen_ = advance < kWidth ? seen_ << advance : 0;
      next_ = counter + 1;
    }
    seen_ |= std::uint64_t{1} << (next_ - 1 - counter);
  }

  [[nodiscard]] bool is_newest(std::uint64_t counter) const { return counter + 1 == next_; }

 private:
  static constexpr std::uint64_t kWidth = 64;

  std::uint64_t next_ = 0;
  std::uint64_t seen_ = 0;  // Bit n stands for counter next_ - 1 - n.
};

}  // namespace mixcast
