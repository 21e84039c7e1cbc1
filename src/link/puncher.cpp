#include "link/puncher.h"

#include "link/timing.h"

namespace mixcast::linking {
namespace {

constexpr int kPunches = 3;
constexpr std::size_t kMaxSeries = 64;

}  // namespace

void Puncher::punch(Instant now, const Address& caller, const Adviser& adviser) {
  if (series_.size() >= kMaxSeries || std::ranges::count(series_, caller, &Series::to) > 0) return;
  series_.push_back({.to = caller, .adviser = adviser, .left = kPunches, .due = now});
  handle_wakeup(now);
}

Adviser Puncher::adviser_of(const Address& caller) const {
  const auto series = std::ranges::find(series_, caller, &Series::to);
  return series == series_.end() ? Adviser{} : series->adviser;
}

// A series is kept beyond its last punch, so that adviser_of() still knows it when that is polled.
void Puncher::handle_wakeup(Instant now) {
  std::erase_if(series_, [&](const Series& series) { return series.left == 0 && now >= series.due; });
  for (Series& series : series_) {
    if (now < series.due) continue;
    if (table_.charge(series.adviser)) outbox_.send(series.to, Punch{self_});
    --series.left;
    series.due = now + kResendInterval;
  }
  if (series_.empty()) series_.shrink_to_fit();
}

Instant Puncher::next_wakeup() const {
  Instant next = kNever;
  for (const Series& series : series_) next = std::min(next, series.due);
  return next;
}

}  // namespace mixcast::linking
