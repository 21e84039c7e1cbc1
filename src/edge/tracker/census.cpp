#include "edge/tracker/census.h"

#include <algorithm>

namespace mixcast::tracking {
namespace {

constexpr Rate kHighestBelievedUpload = Rate::kbps(100'000);
constexpr Rate kHighestBelievedRelay = Rate::kbps(10'000'000);

}  // namespace

void Census::count(const Presence& presence, int sign) {
  size_ += sign;
  if (!presence.receiving) return;
  receiving_ += sign;
  const Rate limit = presence.relay ? kHighestBelievedRelay : kHighestBelievedUpload;
  capacity_.bits_per_second += sign * std::min(presence.upload_capacity, limit).bits_per_second;
  used_.bits_per_second += sign * std::min(presence.upload_used, limit).bits_per_second;
  if (presence.relay || presence.shed) return;
  receiving_viewers_ += sign;
  ages_[std::min(presence.decode_age, kOldestAge) / kAgeStep] += sign;
  uploads_[std::min<std::int64_t>(presence.upload_capacity.to_kbps() / kUploadStepKbps, kUploadSteps)] +=
      sign;
}

AudienceSummary Census::summary(int viewers, int relays) const {
  return {.viewers = viewers,
          .receiving = receiving_viewers_,
          .decode_age_p50 = percentile(ages_, 0.5) * kAgeStep,
          .decode_age_p90 = percentile(ages_, 0.9) * kAgeStep,
          .decode_age_p99 = percentile(ages_, 0.99) * kAgeStep,
          .upload_capacity = capacity_,
          .upload_used = used_,
          .upload_median = Rate::kbps(percentile(uploads_, 0.5) * kUploadStepKbps),
          .relays = relays};
}

int Census::percentile(std::span<const int> histogram, double share) const {
  int step = 0;
  for (int seen = histogram[0]; seen < share * receiving_viewers_; seen += histogram[step]) ++step;
  return step;
}

}  // namespace mixcast::tracking
