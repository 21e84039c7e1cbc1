#include "lab/check/start_limit.h"

#include "lab/check/excuses.h"

namespace mixcast::lab {

constexpr Duration kMaxStart = 15s;

void StartLimit::advance(const Moment& now) {
  for (const Span& outage : service_outages(now.record.facts)) {
    if (outage.to < counted_until_ || outage.from > now.at) continue;
    count_until(now, outage.from);
    waited_ = 0s;
    counted_until_ = outage.to;
  }
  count_until(now, now.at);
}

void StartLimit::count_until(const Moment& now, Duration until) {
  if (until <= counted_until_) return;
  const Duration from = std::exchange(counted_until_, until);
  waited_ += until - from - overloaded_time(now.record.facts, {from, std::clamp(told_until_, from, until)});
  if (waited_ < kMaxStart || std::exchange(reported_, true)) return;
  now.broke(Promise::kSmooth, "has not played, though free to since {:.2f} s", to_seconds(free_since_));
}

}  // namespace mixcast::lab
