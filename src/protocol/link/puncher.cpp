#include "protocol/link/puncher.h"

#include "protocol/link/timing.h"

namespace mixcast::linking {
namespace {

constexpr std::size_t kMaxSeries = 64;

}  // namespace

void Puncher::punch(Instant now, const Address& caller) {
  if (series_.size() >= kMaxSeries || std::ranges::count(series_, caller, &Series::to) > 0) return;
  series_.push_back({.to = caller, .left = kPunches, .due = now});
  handle_wakeup(now);
}

void Puncher::handle_wakeup(Instant now) {
  for (Series& series : series_) {
    if (now < series.due) continue;
    outbox_.send(series.to, Punch{self_});
    --series.left;
    series.due = now + kResendInterval;
  }
  std::erase_if(series_, [](const Series& series) { return series.left == 0; });
  if (series_.empty()) series_.shrink_to_fit();
}

Instant Puncher::next_wakeup() const {
  Instant next = kNever;
  for (const Series& series : series_) next = std::min(next, series.due);
  return next;
}

}  // namespace mixcast::linking
