#include "edge/tracker/census.h"

#include <algorithm>

namespace mixcast::tracking {
namespace {

constexpr int kMostSpareLanes = 30;
constexpr Rate kHighestBelievedUpload = Rate::kbps(100'000);
constexpr Rate kHighestBelievedRelay = Rate::kbps(10'000'000);

Rate credible_upload(const Presence& presence) {
  return std::min(presence.upload_capacity, presence.ladder.credible.value_or(presence.upload_capacity));
}

// A viewer's seats let it give little more than this, however fast its line is.
constexpr Rate kMostUseful = Rate::kbps(20'000);

}  // namespace

Rate useful_upload(const Presence& presence) {
  return std::min(credible_upload(presence), presence.relay ? kHighestBelievedUpload : kMostUseful);
}

void Census::count(const Presence& presence, int sign) {
  size_ += sign;
  sizes_[presence.ladder.watched] += sign;
  if (presence.ladder.watched != kWholeStream) count_in_ladder(presence, sign);
  if (!presence.receiving) return;
  receiving_in_[presence.ladder.watched] += sign;
  receiving_ += sign;
  const Rate limit = presence.relay ? kHighestBelievedRelay : kHighestBelievedUpload;
  capacity_.bits_per_second += sign * std::min(presence.upload_capacity, limit).bits_per_second;
  used_.bits_per_second += sign * std::min(presence.upload_used, limit).bits_per_second;
  if (presence.relay || presence.shed) return;
  receiving_viewers_ += sign;
  spare_lanes_ += sign * std::min(presence.spare_lanes, kMostSpareLanes);
  ages_[std::min(presence.decode_age, kOldestAge) / kAgeStep] += sign;
  const auto step = [](Rate rate) {
    return std::min<std::int64_t>(rate.to_kbps() / kUploadStepKbps, kUploadSteps);
  };
  uploads_[step(presence.upload_capacity)] += sign;
  credible_uploads_[step(credible_upload(presence))] += sign;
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
          .relays = relays,
          .ladder = ladder()};
}

void Census::count_in_ladder(const Presence& presence, int sign) {
  const RungPresence& place = presence.ladder;
  const Rate uplink = useful_upload(presence);
  const double share = place.carried > place.watched ? kCarriedShare : kLaneCarriedShare;
  const Rate lent = place.carried != kWholeStream ? uplink * share : Rate{};
  RungCensus& watched = rungs_[place.watched];
  watched.viewers += sign;
  watched.lacking += sign * place.lacking;
  watched.climbing += sign * place.climbing;
  watched.measured += sign * place.measured;
  watched.upload.bits_per_second += sign * (uplink.bits_per_second - lent.bits_per_second);
  rungs_[std::min(place.ceiling, place.watched)].limited += sign;
  rungs_[place.carried].carriers += sign;
  rungs_[place.carried].carried.bits_per_second += sign * lent.bits_per_second;
}

LadderCensus Census::ladder() const {
  if (sizes_[kWholeStream] == size_) return {};
  LadderCensus census{.rungs{rungs_.begin() + kTopRung, rungs_.end()}};
  while (census.rungs.back().viewers + census.rungs.back().carriers == 0) census.rungs.pop_back();
  for (int step = 0; step <= LadderCensus::kSteps; ++step)
    census.uplinks[step] =
        Rate::kbps(percentile(credible_uploads_, 1.0 * step / LadderCensus::kSteps) * kUploadStepKbps);
  return census;
}

int Census::percentile(std::span<const int> histogram, double share) const {
  int step = 0;
  for (int seen = histogram[0]; seen < share * receiving_viewers_; seen += histogram[step]) ++step;
  return step;
}

}  // namespace mixcast::tracking
