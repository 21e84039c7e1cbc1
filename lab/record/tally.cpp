#include "lab/record/tally.h"

namespace mixcast::lab {

Tally::Tally(const RunFacts& facts) : seconds(facts.duration / 1s + 1), decode(facts), experience(facts) {}

Counts Tally::total() const {
  Counts sum;
  for (const Counts& counts : seconds) sum.merge(counts);
  return sum;
}

void Tally::merge(const Tally& other) {
  traffic.merge(other.traffic);
  violations.merge(other.violations);
  for (std::size_t i = 0; i < seconds.size(); ++i) seconds[i].merge(other.seconds[i]);
  decode.merge(other.decode);
  experience.merge(other.experience);
  play.merge(other.play);
  backlog_decode.merge(other.backlog_decode);
  backlog_wait.merge(other.backlog_wait);
  start.merge(other.start);
  first_play.merge(other.first_play);
  schedule.merge(other.schedule);
  uplink_estimate.merge(other.uplink_estimate);
  play_age_max = std::max(play_age_max, other.play_age_max);
  most_missed = std::max(most_missed, other.most_missed);
  slowest_decode = std::max(slowest_decode, other.slowest_decode);
  most_lost = std::max(most_lost, other.most_lost);
}

}  // namespace mixcast::lab
