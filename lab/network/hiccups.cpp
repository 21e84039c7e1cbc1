#include "lab/network/hiccups.h"

#include <algorithm>
#include <cmath>

#include "lab/source/distributions.h"

namespace mixcast::lab {
namespace {

Duration log_uniform(Random& random, Range<Duration> range) {
  return from_ms(std::exp(random.between(std::log(to_ms(range.low)), std::log(to_ms(range.high)))));
}

}  // namespace

Hiccups::Hiccups(const Host& host, Duration until, Random random) {
  if (host.hiccups_per_min <= 0) return;
  for (double at_ms = to_ms(host.arrives);
       (at_ms += exponential(random) * 60'000 / host.hiccups_per_min) < to_ms(until);) {
    const Duration from = from_ms(at_ms);
    const Duration to = from + log_uniform(random, host.hiccup);
    if (!all_.empty() && from <= all_.back().to) {
      all_.back().to = std::max(all_.back().to, to);
    } else {
      all_.push_back({from, to, link_time(from)});
    }
  }
}

std::optional<DropTailQueue::Passage> Hiccups::push_between(DropTailQueue& queue, Duration now,
                                                            int bytes) const {
  const Duration entered = link_time(now);
  const auto passage = queue.push(entered, bytes);
  if (!passage) return std::nullopt;
  return DropTailQueue::Passage{.waited = true_time(entered + passage->waited) - now,
                                .leaves = true_time(passage->leaves)};
}

Duration Hiccups::link_time(Duration true_time) const {
  const auto next = std::ranges::upper_bound(all_, true_time, {}, &Hiccup::from);
  if (next == all_.begin()) return true_time;
  return next[-1].link_time + std::max<Duration>(true_time - next[-1].to, 0s);
}

Duration Hiccups::true_time(Duration link_time) const {
  const auto next = std::ranges::upper_bound(all_, link_time, {}, &Hiccup::link_time);
  return next == all_.begin() ? link_time : next[-1].to + (link_time - next[-1].link_time);
}

}  // namespace mixcast::lab
