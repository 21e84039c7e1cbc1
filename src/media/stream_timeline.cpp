#include "media/stream_timeline.h"

#include <cstdlib>

namespace mixcast {

void StreamTimeline::place(AccessUnit& unit, bool leads) {
  const auto found = tracks_.find(unit.pid);
  const Point* before = found == tracks_.end() ? nullptr : &found->second;
  unit.time = time_for(unit, before);
  unit.jumps = before != nullptr && unit.time != before->time_of(unit.dts);
  if (leads) latest_ = tracks_[unit.pid] = {unit.dts, unit.time, unit.time + unit.duration};
}

void StreamTimeline::place_unstamped(AccessUnit& unit) const {
  unit.pts = unit.dts = latest_.value_or(Point{}).dts;
  unit.time = latest_.value_or(Point{}).time;
}

std::int64_t StreamTimeline::time_for(const AccessUnit& unit, const Point* before) const {
  if (!latest_) return unit.dts;
  const auto falls = [&](std::int64_t time) {
    return before != nullptr && time < before->time - kMostStepBack;
  };
  if (before != nullptr) {
    const std::int64_t own = before->time_of(unit.dts);
    if (!falls(own) && own - before->time <= kMostStepAhead) return own;
  }
  std::int64_t end = latest_->end;
  for (const auto& [pid, other] : tracks_) {
    const std::int64_t beside = other.time_of(unit.dts);
    if (!falls(beside) && std::abs(beside - other.time) <= kMostStepAhead &&
        std::abs(beside - latest_->time) <= kMostStepAhead)
      return beside;
    end = std::max(end, other.end);
  }
  return before != nullptr ? end : latest_->time;
}

}  // namespace mixcast
