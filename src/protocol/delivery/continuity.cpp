#include "protocol/delivery/continuity.h"

#include "base/term.h"
#include "media/skew.h"
#include "media/ts_packet.h"

namespace mixcast::delivery {

void Continuity::note_played(const Clip& clip) {
  const Pictures& pictures = clip.pictures;
  if (pictures.look != 0) shown_.push_back({clip.id, clip.born, pictures.look, clip.keyframe});
  std::erase_if(shown_, [&](const Shown& each) { return clip.born - each.born > kMostSkew + kUsualSkew; });
  has_dropped_ = false;
  failover_ = pictures.first ? Failover::kNone : failover_before(clip);
  id_ = clip.id;
  if (failover_ == Failover::kNone) born_ = clip.born;
  if (!pictures.first) return;
  const std::int64_t step = ticks_between(dts_.value_or(pictures.last), pictures.last);
  if (pictures.step != 0 || step != 0) step_ = pictures.step != 0 ? pictures.step : step;
  dts_ = pictures.last;
}

bool Continuity::goes_on(const Clip& next) const {
  const Failover failover = failover_before(next);
  if (failover == Failover::kNone) return id_ == next.id - 1;
  const std::int64_t step = dts_ && next.pictures.first ? ticks_between(*dts_, *next.pictures.first) : 0;
  if (step > 0 && 2 * step < 3 * step_) return true;
  // Another server's timestamps may have another start. They then show a skip only if the births allow for
  // it.
  const Duration longest_skip = std::max<Duration>(next.born - born_ + kUsualSkew, 1s);
  const bool skips = step > 0 && step * Duration{1s} / kTsTicksPerSecond <= longest_skip;
  return failover == Failover::kExact && !skips && !has_dropped_ && !repeats(next);
}

// The keyframes of a still are all alike, and are no repeats.
bool Continuity::repeats(const Clip& next) const {
  const Shown* first = nullptr;
  for (const Shown& each : shown_) {
    if (each.look != next.pictures.look || each.keyframe != next.keyframe) continue;
    if (first == nullptr)
      first = &each;
    else if (next.keyframe)
      return false;
  }
  return first != nullptr && is_new_term(first->id, next.id);
}

Continuity::Failover Continuity::failover_before(const Clip& next) const {
  if (id_ && is_new_term(*id_, next.id)) return next.keyframe ? Failover::kAtKeyframe : Failover::kExact;
  return id_ == next.id - 1 ? failover_ : Failover::kNone;
}

}  // namespace mixcast::delivery
