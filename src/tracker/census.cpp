#include "tracker/census.h"

#include <algorithm>
#include <cmath>

namespace mixcast::tracking {
namespace {

constexpr Rate kHighestBelievedUpload = Rate::kbps(100'000);

}  // namespace

void Census::count(const Presence& presence, int sign) {
  receiving_ += sign;
  ages_[std::min(presence.decode_age, kOldestAge) / kAgeStep] += sign;
  on_time_ppm_ += sign * std::lround(presence.on_time_share * 1e6);
  capacity_.bits_per_second +=
      sign * std::min(presence.upload_capacity, kHighestBelievedUpload).bits_per_second;
  used_.bits_per_second += sign * std::min(presence.upload_used, kHighestBelievedUpload).bits_per_second;
}

AudienceSummary Census::summary(int viewers) const {
  if (receiving_ == 0) return {.viewers = viewers};
  return {.viewers = viewers,
          .receiving = receiving_,
          .decode_age_p50 = age_percentile(0.5),
          .decode_age_p90 = age_percentile(0.9),
          .decode_age_p99 = age_percentile(0.99),
          .on_time_share = static_cast<double>(on_time_ppm_) / 1e6 / receiving_,
          .upload_capacity = capacity_,
          .upload_used = used_};
}

Duration Census::age_percentile(double share) const {
  int step = 0;
  for (int seen = ages_[0]; seen < share * receiving_; seen += ages_[step]) ++step;
  return step * kAgeStep;
}

}  // namespace mixcast::tracking
