#include "lab/sim/web/rung_choice.h"

#include <algorithm>
#include <utility>

namespace mixcast::lab::web {
namespace {

constexpr Duration kClockPeriod = 250ms;
constexpr Duration kQueueBegins = 80ms;
constexpr Duration kQueueCounts = 200ms;
constexpr Duration kLeastSpan = 250ms;
constexpr Duration kMostSpan = 2000ms;
constexpr Duration kBurst = 50ms;

constexpr double kMargin = 1.5;
constexpr double kMarginToStay = 1.1;
constexpr Duration kSecondTry = 1000ms;
constexpr Duration kLeastRest = 8s;
constexpr Duration kMostRest = 64s;
constexpr Duration kProven = 20s;

}  // namespace

void Downlink::note_clock(Instant now, Instant sent) {
  clock_sent_ = sent;
  queued_ = now - sent;
}

void Downlink::note_bytes(Instant now, std::int64_t bytes) {
  const bool is_full = queued(now) > kQueueBegins;
  if (!is_full || !counting_since_) {
    counting_since_ = is_full ? std::optional{now + kBurst} : std::nullopt;
    bytes_ = 0;
  }
  if (!counting_since_ || now <= *counting_since_) return;
  bytes_ += bytes;
  if (now - *counting_since_ <= kMostSpan) return;
  *counting_since_ += (now - *counting_since_) / 2;
  bytes_ /= 2;
}

std::optional<Rate> Downlink::bandwidth(Instant now) const {
  if (!counting_since_ || now - *counting_since_ < kLeastSpan || queued(now) < kQueueCounts)
    return std::nullopt;
  return Rate::of(bytes_, now - *counting_since_);
}

Duration Downlink::queued(Instant now) const {
  return clock_sent_ ? std::max(queued_, now - *clock_sent_ - kClockPeriod) : 0ms;
}

Rung RungChoice::highest(const auto& fits) const {
  Rung chosen = kWholeStream;
  for (Rung rung = kTopRung; find(rung) != nullptr; ++rung) {
    if (!find(rung)->live || find(rung)->name == "audio") continue;
    chosen = rung;
    if (fits(rung)) break;
  }
  return chosen;
}

void RungChoice::set_ladder(std::vector<Offer> rungs, Rung base) {
  rungs_ = std::move(rungs);
  base_ = base;
  cap_ = std::min<Rung>(
      cap_, std::ranges::count_if(rungs_, [](const Offer& each) { return each.name != "audio"; }));
}

bool RungChoice::note_bandwidth(Instant now, Rung rung, Rate bandwidth, Duration left) {
  if (find(rung) == nullptr || bandwidth >= find(rung)->rate * kMarginToStay) return false;
  if (rung >= cap_) {
    failed_ = rung;
    rest_ = now - climbed_ < kProven ? std::min(2 * rest_.value_or(kLeastRest), kMostRest) : kLeastRest;
  }
  const double margin = left >= kSecondTry ? kMargin : 2 * kMargin;
  cap_at(now, highest([&](Rung each) { return find(each)->rate * margin <= bandwidth; }));
  return true;
}

void RungChoice::cap_at(Instant now, Rung rung) {
  cap_ = rung;
  capped_ = now;
}

void RungChoice::advance(Instant now, Rung rung) {
  const Duration rest = cap_ - 1 == failed_ ? rest_.value_or(kLeastRest) : kLeastRest;
  if (cap_ <= kTopRung || rung > cap_ || now - capped_ < rest) return;
  cap_at(now, cap_ - 1);
  climbed_ = now;
}

Rung RungChoice::wanted() const {
  return highest([&](Rung rung) {
    return rung >= std::max(base_, cap_) && (max_height_ == 0 || find(rung)->height <= max_height_);
  });
}

std::string RungChoice::options() const {
  if (rungs_.empty()) return "rung=auto&max_height=1";
  const Rung rung = wanted();
  if (rung > kTopRung && find(rung - 1)->height <= find(rung)->height) return "rung=" + find(rung)->name;
  return "rung=auto&max_height=" +
         std::to_string(rung > kTopRung && rung == cap_ ? find(rung)->height : max_height_);
}

const RungChoice::Offer* RungChoice::find(Rung rung) const {
  return rung >= kTopRung && rung <= rungs_.size() ? &rungs_[rung - kTopRung] : nullptr;
}

}  // namespace mixcast::lab::web
