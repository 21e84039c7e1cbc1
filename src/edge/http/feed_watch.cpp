#include "edge/http/feed_watch.h"

namespace mixcast {
namespace {

constexpr Duration kFirstQuestion = 750ms;
// After a failover, servers find the new origin at different times.
constexpr Duration kPatience = 3s;

}  // namespace

void FeedWatch::set_witnesses(std::vector<Address> trackers, const std::vector<Address>& edges) {
  witnesses_ = std::move(trackers);
  witnesses_.insert(witnesses_.end(), edges.begin(), edges.end());
  edges_ = edges;
}

std::span<const Address> FeedWatch::tick() {
  wait_.length += kPeriod;
  return wait_.length >= kFirstQuestion ? witnesses_ : std::span<const Address>{};
}

void FeedWatch::hear(const Address& from, const tracking::Progress& answer) {
  if (answer.token != token_ || !answer.is_answer || std::ranges::count(witnesses_, from) == 0) return;
  wait_.answered = wait_.length;
  const bool is_edge = std::ranges::count(edges_, from) > 0;
  if (is_edge) wait_.edge_answered = wait_.length;
  SegmentId& known = wait_.newest[from];
  // A tracker that restarts knows of none at first.
  if (known != 0 && answer.newest > known) {
    wait_.first_news = wait_.first_news.value_or(wait_.length);
    wait_.last_news = wait_.length;
    // Another edge may get the video a moment before we do.
    if (is_edge && !std::exchange(wait_.edge_goes_on, true)) wait_.first_news = wait_.length;
  }
  known = std::max(known, answer.newest);
}

Outage FeedWatch::outage() const {
  // Viewers gain nothing at other edges that stand still too.
  const bool edges_wait =
      !wait_.edge_goes_on && wait_.edge_answered && wait_.length - *wait_.edge_answered < kPatience;
  if (!edges_wait && wait_.first_news && wait_.last_news - *wait_.first_news >= kPatience)
    return Outage::kCutOff;
  const Duration silence = wait_.length - std::max(wait_.answered, kFirstQuestion);
  if (silence < kPatience) return Outage::kNone;
  return edges_.empty() ? Outage::kUnknown : Outage::kCutOff;
}

}  // namespace mixcast
