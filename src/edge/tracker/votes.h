#pragma once

#include <cmath>

#include "protocol/tracking/presence.h"

namespace mixcast::tracking {

// How well the audience plays. Each site has one vote, split among its viewers, so that one address cannot
// make a good show look bad however many viewers it makes up.
class Votes {
 public:
  // The sums of one site.
  struct Ballot {
    std::int64_t viewers = 0;
    std::int64_t playing = 0;
    std::int64_t on_time_ppm = 0;
  };

  // `sign` is +1 to add a viewer's report, and -1 to take it back.
  void count(Ballot& site, const Presence& report, int sign) {
    if (report.relay) return;
    cast(site, -1);
    site.viewers += sign;
    if (report.receiving && !report.waiting && !report.shed) {
      site.playing += sign;
      site.on_time_ppm += sign * std::lround(report.on_time_share * kMillion);
    }
    cast(site, +1);
  }

  [[nodiscard]] double playing_share() const { return share(playing_ppm_, sites_ * kMillion); }
  // Of those who play.
  [[nodiscard]] double on_time_share() const { return share(on_time_ppm_, playing_ppm_); }

 private:
  static constexpr std::int64_t kMillion = 1'000'000;

  static double share(std::int64_t part, std::int64_t whole) {
    return whole == 0 ? 1 : static_cast<double>(part) / static_cast<double>(whole);
  }
  void cast(const Ballot& site, int sign) {
    if (site.viewers == 0) return;
    sites_ += sign;
    playing_ppm_ += sign * (site.playing * kMillion / site.viewers);
    on_time_ppm_ += sign * (site.on_time_ppm / site.viewers);
  }

  std::int64_t sites_ = 0;
  std::int64_t playing_ppm_ = 0;
  std::int64_t on_time_ppm_ = 0;
};

}  // namespace mixcast::tracking
