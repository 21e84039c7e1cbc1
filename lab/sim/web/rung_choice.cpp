#include "lab/sim/web/rung_choice.h"

#include <algorithm>
#include <utility>

namespace mixcast::lab::web {
namespace {

constexpr Duration kClockPeriod = 250ms;
constexpr Duration kQueueBegins = 80ms;
constexpr Duration kQueueCounts = 200ms;
constexpr Duration kOutage = 500ms;
constexpr Duration kMeasure = 300ms;

constexpr double kMargin = 1.5;
constexpr double kMarginToStay = 1.1;
constexpr Duration kLeastRest = 8s;
constexpr Duration kMostRest = 64s;
constexpr Duration kProven = 20s;

}  // namespace

void Downlink::note_clock(Instant now, Instant sent) {
  clock_sent_ = sent;
  queued_ = now - sent;
}

std::optional<Rate> Downlink::note_bytes(Instant now, std::int64_t bytes) {
  const Duration queued = clock_sent_ ? std::max(queued_, now - *clock_sent_ - kClockPeriod) : 0ms;
  const bool is_full = queued > kQueueBegins;
  if (now - std::exchange(heard_, now) >= kOutage || !is_full || !counting_since_) {
    counting_since_ = is_full ? std::optional{now} : std::nullopt;
    bytes_ = 0;
    return std::nullopt;
  }
  bytes_ += bytes;
  if (now - *counting_since_ < kMeasure || queued < kQueueCounts) return std::nullopt;
  return Rate::of(std::exchange(bytes_, 0), now - *std::exchange(counting_since_, now));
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
}

bool RungChoice::note_bandwidth(Instant now, Rung rung, Rate bandwidth) {
  if (find(rung) == nullptr || bandwidth >= find(rung)->rate * kMarginToStay) return false;
  if (rung >= cap_)
    rest_ = now - climbed_ < kProven ? std::min(2 * rest_.value_or(kLeastRest), kMostRest) : kLeastRest;
  cap_at(now, highest([&](Rung each) { return find(each)->rate * kMargin <= bandwidth; }));
  return true;
}

void RungChoice::cap_at(Instant now, Rung rung) {
  cap_ = rung;
  capped_ = now;
}

void RungChoice::advance(Instant now, Rung rung) {
  if (cap_ <= kTopRung || rung > cap_ || now - capped_ < rest_.value_or(kLeastRest)) return;
  cap_at(now, cap_ - 1);
  climbed_ = now;
}

Rung RungChoice::wanted() const {
  return highest([&](Rung rung) {
    return rung >= std::max(base_, cap_) && (max_height_ == 0 || find(rung)->height <= max_height_);
  });
}

std::string RungChoice::options() const {
  const Rung rung = wanted();
  if (rung > kTopRung && find(rung - 1)->height <= find(rung)->height) return "rung=" + find(rung)->name;
  return "rung=auto&max_height=" +
         std::to_string(rung > kTopRung && rung == cap_ ? find(rung)->height : max_height_);
}

const RungChoice::Offer* RungChoice::find(Rung rung) const {
  return rung >= kTopRung && rung <= rungs_.size() ? &rungs_[rung - kTopRung] : nullptr;
}

}  // namespace mixcast::lab::web
