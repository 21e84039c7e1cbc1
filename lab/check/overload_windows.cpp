#include "lab/check/overload_windows.h"

#include "base/random.h"

namespace mixcast::lab {
namespace {

constexpr Duration kWindow = 5s;
constexpr Duration kUnjudgedOnset = 10s;
constexpr Duration kFreeBefore = 4s;

}  // namespace

OverloadWindows::OverloadWindows(const RunFacts& facts, const ViewerFacts& viewer) {
  Random random(Random{facts.seed}.next() + viewer.number);
  const Duration from = facts.overload->from + kUnjudgedOnset + random.between(Duration{0}, kWindow);
  const Duration room = std::min(facts.overload->to, facts.duration - kMaxAge) - from;
  covered_ = {from, from + room / kWindow * kWindow};
}

void OverloadWindows::settle(const Moment& now, const Publication& segment, const Fate& fate,
                             std::optional<Duration> free_since) {
  close_before(now, segment.born, free_since);
  const bool glitch = picture_.see(segment, fate);
  if (segment.born < covered_.from || segment.born >= covered_.to) return;
  if (!open_) {
    const Duration from = segment.born - (segment.born - covered_.from) % kWindow;
    open_ = {.births{from, from + kWindow}};
  }
  open_->any_played |= fate.played;
  open_->flawless &= !glitch && !picture_.broken();
}

void OverloadWindows::close_before(const Moment& now, Duration born, std::optional<Duration> free_since) {
  if (!open_ || born < open_->births.to) return;
  if (free_since && *free_since <= open_->births.from - kFreeBefore) {
    Counts& counts = now.tally.second(open_->births.from);
    ++counts[Count::kWindows];
    if (open_->any_played) ++counts[open_->flawless ? Count::kWholeWindows : Count::kPatchyWindows];
  }
  open_.reset();
}

}  // namespace mixcast::lab
