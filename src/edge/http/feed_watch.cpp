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
  knows_edges_ = !edges.empty();
}

std::span<const Address> FeedWatch::tick() {
  wait_.length += kPeriod;
  return wait_.length >= kFirstQuestion ? witnesses_ : std::span<const Address>{};
}

void FeedWatch::hear(const Address& from, const tracking::Progress& answer) {
  if (answer.token != token_ || !answer.is_answer || std::ranges::count(witnesses_, from) == 0) return;
  wait_.answered = wait_.length;
  SegmentId& known = wait_.newest[from];
  // A tracker that restarts knows of none at first.
  if (known != 0 && answer.newest > known) {
    wait_.first_news = wait_.first_news.value_or(wait_.length);
    wait_.last_news = wait_.length;
  }
  known = std::max(known, answer.newest);
}

Outage FeedWatch::outage() const {
  if (wait_.first_news && wait_.last_news - *wait_.first_news >= kPatience) return Outage::kCutOff;
  const Duration silence = wait_.length - std::max(wait_.answered, kFirstQuestion);
  if (silence < kPatience) return Outage::kNone;
  return knows_edges_ ? Outage::kCutOff : Outage::kUnknown;
}

}  // namespace mixcast
