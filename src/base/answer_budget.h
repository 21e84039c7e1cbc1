#pragma once

#include <utility>

#include "base/fair_share.h"

namespace mixcast {

// The part of a server's uplink that others can draw by asking, in bytes and shared between sites: half
// of what the stream leaves, and at least a fifth. Addresses that may be forged have a part of their own, and
// so cannot silence the others.
class AnswerBudget {
 public:
  explicit AnswerBudget(Rate uplink) : uplink_(static_cast<double>(uplink.bytes_in(1s))) { share_out(0); }

  // Ask before serving a request, and charge all that it has caused afterwards.
  [[nodiscard]] bool allows(Instant now, const Address& asker, bool proven, std::size_t reserve = 0) const {
    return (proven ? proven_ : unproven_).allows(now, asker, static_cast<double>(reserve));
  }
  void charge(Instant now, const Address& asker, bool proven, std::size_t bytes) {
    if (bytes > 0) (proven ? proven_ : unproven_).charge(now, asker, static_cast<double>(bytes));
    charged_ += static_cast<double>(bytes);
  }
  // Once a second, with all that the host has sent since its start.
  void review(std::uint64_t bytes_sent) {
    const auto sent = static_cast<double>(bytes_sent - std::exchange(bytes_sent_, bytes_sent));
    share_out(uplink_ - std::max(sent - std::exchange(charged_, 0), 0.0));
  }

 private:
  static constexpr double kLeastShare = 0.2;         // An origin books up to three quarters for the stream.
  static constexpr double kLeastPerSecond = 50'000;  // With less, a few joiners would use it up.
  static constexpr double kUnprovenShare = 0.25;
  static constexpr Duration kBurst = 500ms;  // Answers do not wait for the pacer.

  void share_out(double unused) {
    const double all = std::max({unused / 2, uplink_ * kLeastShare, kLeastPerSecond});
    proven_.set_rate(all * (1 - kUnprovenShare));
    unproven_.set_rate(all * kUnprovenShare);
  }

  double uplink_;  // In bytes a second.
  FairRate proven_{1, kBurst};
  FairRate unproven_{1, kBurst};
  double charged_ = 0;  // Since the last review.
  std::uint64_t bytes_sent_ = 0;
};

}  // namespace mixcast
