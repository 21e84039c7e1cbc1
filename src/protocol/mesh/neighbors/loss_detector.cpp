#include "protocol/mesh/neighbors/loss_detector.h"

#include <algorithm>

namespace mixcast {

void LossDetector::note_arrival(Instant arrived, std::uint64_t counter) {
  ++arrivals_;
  if (counter < next_) {
    window_ = std::clamp<Duration>((arrived - last_gap_) * 5 / 4, window_, kWidestWindow);
    const auto hole = std::ranges::find(holes_, counter, &Hole::counter);
    if (hole != holes_.end()) holes_.erase(hole);
    return;
  }
  if (counter > next_) last_gap_ = arrived;
  if (counter - next_ <= holes_.capacity() - holes_.size()) {
    for (; next_ < counter; ++next_) holes_.push_back({next_, arrived});
  }
  next_ = counter + 1;
}

std::optional<wire::Missing> LossDetector::poll_lost(Instant now) {
  std::uint8_t run = 0;
  while (run < holes_.size() && holes_[run].counter == holes_[0].counter + run &&
         now - holes_[run].seen >= window_)
    ++run;
  if (run == 0) return std::nullopt;
  const wire::Missing missing{static_cast<std::uint16_t>(holes_[0].counter), run};
  holes_.erase(holes_.begin(), holes_.begin() + run);
  return missing;
}

}  // namespace mixcast
