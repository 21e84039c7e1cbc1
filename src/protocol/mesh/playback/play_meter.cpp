#include "protocol/mesh/playback/play_meter.h"

namespace mixcast {

void PlayMeter::note(Instant now, const ViewerEvent& event) {
  broken_ = broken_ || (start_ && std::holds_alternative<Skipped>(event));
  const auto* played = std::get_if<Played>(&event);
  if (played == nullptr || (broken_ && !played->segment.keyframe)) return;
  if (start_) {
    const Duration gap = now - shown_;
    const bool has_stalled = is_stalled(now) || gap > played->segment.born - shown_born_ + kUnseen;
    (has_stalled ? viewing_.stalled : viewing_.played) += gap;
    viewing_.stalls += has_stalled;
  } else {
    start_ = now - clicked_;
  }
  broken_ = false;
  shown_ = now;
  shown_born_ = played->segment.born;
  delay_ = played->age;
  rung_ = played->rung;
  played_bytes_ += static_cast<std::int64_t>(played->segment.size);
}

Viewing PlayMeter::viewing(Instant now, const ViewerStats& received) const {
  Viewing all = viewing_;
  if (start_ && is_stalled(now)) {
    all.stalled += now - shown_;
    ++all.stalls;
  }
  all.played_kb = played_bytes_ / 1000;
  all.server_kb = static_cast<std::int64_t>(received.server_bytes / 1000);
  all.peer_kb = static_cast<std::int64_t>(received.peer_bytes / 1000);
  return all;
}

}  // namespace mixcast
