#include "protocol/delivery/pace_clock.h"

namespace mixcast::delivery {
namespace {

// It follows a better estimate at 1%, which nobody sees or hears. A larger step is a break in any case.
constexpr int kSlewDivisor = 100;
constexpr Duration kSmallStep = 1000ms;

}  // namespace

Instant PaceClock::date_from_edge(Instant now, const Clip& clip, EventTime born, bool is_playing) {
  const Duration step = born.time_since_epoch() - clip.born.time_since_epoch() - offset_;
  const Duration slew = std::min(now - dated_, kLongestSilence) / kSlewDivisor;
  const bool slews = is_playing && dated_ != kLongAgo && std::chrono::abs(step) < kSmallStep;
  offset_ += slews ? std::clamp(step, -slew, slew) : step;
  dated_ = now;
  const Instant paced_from{born.time_since_epoch() - offset_};
  if (births_.size() < Reel::kMostQueued) births_.push_back({clip.id, paced_from});
  return paced_from;
}

Instant PaceClock::date_from_mesh(const Clip& clip) {
  for (const Birth& birth : births_) {
    if (birth.id == clip.id) mesh_skew_ = clip.born - birth.paced_from;
  }
  return clip.born - mesh_skew_;
}

void PaceClock::prune(Instant now) {
  std::erase_if(births_, [&](const Birth& birth) { return now - birth.paced_from > kOverdue; });
  if (births_.empty()) births_ = std::vector<Birth>{};
}

}  // namespace mixcast::delivery
