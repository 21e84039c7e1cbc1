#include "origin/ladder_publisher.h"

namespace mixcast {

std::optional<Dealing> LadderPublisher::publish(Instant now, Origin& origin, const Segment& segment,
                                                std::string sha256) {
  hashes_.push_back(std::move(sha256));
  splitter_.add(now, segment);
  const std::optional<Dealing> dealing = advance(now, origin);
  return idle() ? dealing : std::nullopt;
}

std::optional<Dealing> LadderPublisher::release(Instant now, Instant until, Origin& origin) {
  std::optional<Dealing> dealing;
  while (auto split = splitter_.poll(until)) {
    if (split->ladder) ladder_ = std::move(*split->ladder);
    if (!ladder_.empty()) split->segment.keyframe = split->switch_point;
    events_.set_ladder(ladder_);
    events_.published(split->segment, hashes_.front(), split->versions);
    hashes_.pop_front();
    origin.set_ladder(now, ladder_);
    dealing = origin.publish(now, split->segment, split->versions);
  }
  return dealing;
}

}  // namespace mixcast
