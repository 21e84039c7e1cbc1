#include "protocol/tracking/experience.h"

namespace mixcast {
namespace {

template <typename Counts>
Counts& add(Counts& all, const Counts& more) {
  for_each_count([](auto& sum, auto count) { sum += count; }, all, more);
  return all;
}

}  // namespace

Usage& Usage::operator+=(const Usage& more) { return add(*this, more); }
Totals& Totals::operator+=(const Totals& more) { return add(*this, more); }
Headcount& Headcount::operator+=(const Headcount& more) { return add(*this, more); }

Totals Totals::since(const Totals& earlier) const {
  Totals rise = *this;
  for_each_count([](auto& count, auto before) { count -= std::min(count, before); }, rise, earlier);
  return rise;
}

Usage Totals::usage() const {
  Usage all;
  for (const Usage& device : devices) all += device;
  return all;
}

Headcount::Trouble Headcount::trouble() const {
  if (troubled < std::min<std::int64_t>(due(), 2)) return Trouble::kNone;
  if (voted_playing_share() * voted_on_time_share() < kLeastServed) return Trouble::kMuch;
  const bool is_well = voted_playing_share() >= kUsuallyPlaying && voted_on_time_share() >= kPromisedOnTime;
  return is_well && !trouble_is_local() ? Trouble::kNone : Trouble::kSome;
}

bool Headcount::trouble_is_local() const {
  return std::min(playing_share(), on_time_share()) < kLeastServed &&
         voted_playing_share() * voted_on_time_share() >= kLeastServed;
}

}  // namespace mixcast
