#include "protocol/mesh/playback/play_meter.h"

#include <utility>

namespace mixcast {

void PlayMeter::note(Instant now, const ViewerEvent& event) {
  broken_ = broken_ || (start_ && std::holds_alternative<Skipped>(event));
  const auto* played = std::get_if<Played>(&event);
  if (played == nullptr || (broken_ && !played->segment.keyframe)) return;
  // Segments may come in bursts. A player shows those at their own pace, and then has them in hand.
  const Instant due = shown_ + (played->segment.born - shown_born_);
  if (!start_) {
    start_ = now - clicked_;
    shown_ = now;
  } else if (is_stalled(now) || now > due + kUnseen) {
    viewing_.stalled += std::max<Duration>(now - shown_, 0s);
    ++viewing_.stalls;
    shown_ = std::max(shown_, now);
  } else {
    const Instant shown = std::max({shown_, now, std::min(due, now + kLongestSilence)});
    viewing_.played += shown - std::exchange(shown_, shown);
  }
  broken_ = false;
  shown_born_ = played->segment.born;
  delay_ = played->age;
  rung_ = played->rung;
  played_bytes_ += static_cast<std::int64_t>(played->segment.size);
}

Viewing PlayMeter::viewing(Instant now, const ViewerStats& received) const {
  Viewing all = viewing_;
  if (start_ && is_stalled(now)) {
    all.stalled += std::max<Duration>(now - shown_, 0s);
    ++all.stalls;
  }
  all.played_kb = played_bytes_ / 1000;
  all.server_kb = static_cast<std::int64_t>(received.server_bytes / 1000);
  all.peer_kb = static_cast<std::int64_t>(received.peer_bytes / 1000);
  return all;
}

}  // namespace mixcast
