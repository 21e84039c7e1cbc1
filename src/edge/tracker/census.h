#pragma once

#include <array>
#include <span>

#include "protocol/tracking/presence.h"

namespace mixcast::tracking {

// What a viewer is believed to be able to give.
[[nodiscard]] Rate useful_upload(const Presence& presence);

// Running totals of the viewers' latest reports. Each viewer has one vote and every figure is
// capped, so a liar moves a percentile by one place and a total by one fast home line, or by one server's if
// it poses as a relay.
class Census {
 public:
  void add(const Presence& presence) { count(presence, +1); }
  void remove(const Presence& presence) { count(presence, -1); }

  // Both include relays.
  [[nodiscard]] int size() const { return size_; }
  [[nodiscard]] int receiving() const { return receiving_; }
  [[nodiscard]] int size(Rung rung) const { return sizes_[rung]; }
  [[nodiscard]] int receiving(Rung rung) const { return receiving_in_[rung]; }
  [[nodiscard]] int spare_lanes() const { return spare_lanes_; }
  // Of the uplinks that viewers claim. No minority of liars moves it far.
  [[nodiscard]] Rate upper_quartile() const {
    return Rate::kbps(percentile(uploads_, 0.75) * kUploadStepKbps);
  }
  [[nodiscard]] AudienceSummary summary(int viewers, int relays) const;

 private:
  static constexpr Duration kAgeStep = 10ms;
  static constexpr Duration kOldestAge = 6s;
  static constexpr int kUploadStepKbps = 50;
  static constexpr int kUploadSteps = 2000;

  void count(const Presence& presence, int sign);
  void count_in_ladder(const Presence& presence, int sign);
  [[nodiscard]] LadderCensus ladder() const;
  // The step that so many of the receiving viewers are at or below.
  [[nodiscard]] int percentile(std::span<const int> histogram, double share) const;

  int size_ = 0;
  int receiving_ = 0;
  int receiving_viewers_ = 0;
  int spare_lanes_ = 0;
  std::array<int, kOldestAge / kAgeStep + 1> ages_{};
  std::array<int, kUploadSteps + 1> uploads_{};
  std::array<int, kUploadSteps + 1> credible_uploads_{};
  Rate capacity_;
  Rate used_;
  // By rung.
  std::array<int, kMaxRungs + 1> sizes_{};
  std::array<int, kMaxRungs + 1> receiving_in_{};
  std::array<RungCensus, kMaxRungs + 1> rungs_{};
};

}  // namespace mixcast::tracking
