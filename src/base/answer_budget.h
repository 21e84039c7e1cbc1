#pragma once

#include <utility>

#include "base/fair_share.h"

namespace mixcast {

// The part of a server's uplink that others can draw by asking, in bytes and shared between sites: half
// of what the stream leaves, and at least a fifth. Addresses that may be forged have a part of their own, and
// so cannot silence the others.
//
// A forged flood uses that part up. Newcomers are then let in from the *reserve*, which takes more to draw on
// than a forged address: a request eight times as long as its answer, or a visit to the page by TCP.
class AnswerBudget {
 public:
  explicit AnswerBudget(Rate uplink)
      : uplink_(static_cast<double>(uplink.bytes_in(1s))),
        reserve_(uplink_ * kReserveShare, kBurst, kReserveOfSite) {
    share_out(0);
  }

  // Ask before serving a request, and charge all that it has caused afterwards.
  [[nodiscard]] bool allows(Instant now, const Address& asker, bool proven, std::size_t spare = 0) const {
    return (proven ? proven_ : unproven_).allows(now, asker, static_cast<double>(spare));
  }
  void charge(Instant now, const Address& asker, bool proven, std::size_t bytes) {
    if (bytes > 0) (proven ? proven_ : unproven_).charge(now, asker, static_cast<double>(bytes));
    charged_ += static_cast<double>(bytes);
  }
  [[nodiscard]] bool reserve_allows(Instant now, const Address& asker) const {
    return reserve_.allows(now, asker);
  }
  void charge_reserve(Instant now, const Address& asker, std::size_t bytes) {
    if (bytes > 0) reserve_.charge(now, asker, static_cast<double>(bytes));
    charged_ += static_cast<double>(bytes);
    from_reserve_ += static_cast<double>(bytes);
  }
  void note_visit(const Address& from) {
    visitors_.remove(site_of(from));
    std::ignore = visitors_.add(from, site_of(from));
  }
  [[nodiscard]] bool has_visited(const Address& from) const { return visitors_.contains(site_of(from)); }

  // Once a second, with all that the host has sent since its start.
  void review(std::uint64_t bytes_sent) {
    const auto sent = static_cast<double>(bytes_sent - std::exchange(bytes_sent_, bytes_sent));
    share_out(uplink_ - std::max(sent - std::exchange(charged_, 0), 0.0));
  }

 private:
  static constexpr double kLeastShare = 0.2;         // An origin books up to three quarters for the stream.
  static constexpr double kLeastPerSecond = 50'000;  // With less, a few joiners would use it up.
  static constexpr double kUnprovenShare = 0.25;
  static constexpr double kReserveShare =
      0.125;  // So it takes requests at the uplink's own rate to use it up.
  static constexpr double kReserveOfSite = 3000;  // Some ten browsers a second, or forty native viewers.
  static constexpr std::size_t kMostVisitors = 16'384;
  static constexpr Duration kBurst = 500ms;  // Answers do not wait for the pacer.

  void share_out(double unused) {
    const double all = std::max({unused / 2, uplink_ * kLeastShare, kLeastPerSecond}) -
                       std::min(std::exchange(from_reserve_, 0), uplink_ * kReserveShare);
    proven_.set_rate(all * (1 - kUnprovenShare));
    unproven_.set_rate(all * kUnprovenShare);
  }

  double uplink_;  // In bytes a second.
  FairRate proven_{1, kBurst};
  FairRate unproven_{1, kBurst};
  FairRate reserve_;
  FairTable<Address> visitors_{kMostVisitors};
  // Since the last review.
  double charged_ = 0;
  double from_reserve_ = 0;
  std::uint64_t bytes_sent_ = 0;
};

}  // namespace mixcast
