#include "origin/ladder_publisher.h"

namespace mixcast {
namespace {

// A server that has published nothing for this long may be standing by.
constexpr Duration kIdle = 1s;

}  // namespace

void LadderPublisher::preview(Instant now, const Cut& cut) {
  if (now - published_ < kIdle) return;
  scout_.add(now, {.id = ++previews_, .keyframe = cut.keyframe, .size = cut.size, .media = cut.media});
  while (const auto split = scout_.poll(now)) {
    if (!split->switch_point || scout_.ladder().size() < ladder_.size()) continue;
    splitter_.take_over_from(scout_);
    ladder_ = scout_.ladder();
  }
}

std::optional<Dealing> LadderPublisher::publish(Instant now, Origin& origin, const Segment& segment,
                                                std::string sha256) {
  published_ = now;
  hashes_.push_back(std::move(sha256));
  splitter_.add(now, segment);
  const std::optional<Dealing> dealing = advance(now, origin);
  return idle() ? dealing : std::nullopt;
}

std::optional<Dealing> LadderPublisher::release(Instant now, Instant until, Origin& origin) {
  origin.set_ladder(now, ladder_);
  std::optional<Dealing> dealing;
  while (auto split = splitter_.poll(until)) {
    if (split->ladder) ladder_ = std::move(*split->ladder);
    if (!ladder_.empty()) split->segment.keyframe = split->switch_point;
    events_.set_ladder(ladder_);
    events_.published(split->segment, hashes_.front(), split->versions);
    hashes_.pop_front();
    origin.set_ladder(now, ladder_);
    origin.tell_trackers(split->segment.id);
    dealing = origin.publish(now, split->segment, split->versions);
  }
  return dealing;
}

}  // namespace mixcast
