#include "protocol/mesh/demand/admission.h"

#include "base/trace.h"
#include "protocol/mesh/tuning.h"

namespace mixcast {
namespace {

// A broken lane is mended well within this time, if there is any room.
constexpr Duration kLeastPatience = 2500ms;
// Viewers leave and come back over this time, so that the rest feel the relief before all have gone.
constexpr Duration kSpread = 3s;
// While others starve too, the shortage is real, and one that has just been displaced in a lane should go
// soon if it takes much more than it gives. Its other five places then mend those who were displaced beside
// it.
constexpr int kWitnesses = 2;
constexpr double kWeak = 0.6;
constexpr double kHaste = 0.3;
// Time to search for six lanes, and to order them.
constexpr Duration kTry = 1500ms;

}  // namespace

void Admission::update(Instant now, const Outlook& outlook) {
  const Duration step = std::min(now - std::exchange(updated_, now), 2 * tuning::kTick);
  if (state_ == State::kTrying && outlook.served) return enter(State::kWatching);
  // What it has waited as a joiner must not shed it just as its picture comes.
  if (outlook.whole && !std::exchange(has_watched_, true) && state_ == State::kWatching) pressure_ = 0ms;
  const bool content = state_ == State::kWatching && (outlook.whole || !outlook.sold_out);
  pressure_ = std::max<Duration>(pressure_ + (content ? -step : step), 0ms);
  if (pressure_ > dwell(outlook)) enter(state_ == State::kWaiting ? State::kTrying : State::kWaiting);
}

Duration Admission::dwell(const Outlook& outlook) const {
  const double merit = (2 * std::min(outlook.giving, 1.0) + luck_) / 3;
  const bool yields = has_watched_ && outlook.starving >= kWitnesses && outlook.giving < kWeak;
  if (state_ == State::kWatching)
    return from_ms((to_ms(kLeastPatience) + to_ms(kSpread) * merit) * (yields ? kHaste : 1));
  if (state_ == State::kWaiting) return kTry + from_ms(to_ms(kSpread) * (1 - merit));
  return kTry;
}

void Admission::enter(State state) {
  constexpr std::array kNames{"watching", "waiting", "trying"};
  MIXCAST_TRACE("admission.changed", {"to", kNames[static_cast<std::size_t>(state)]},
                {"after_ms", pressure_});
  state_ = state;
  pressure_ = 0ms;
  luck_ = random_.below(1000) / 1000.0;
}

}  // namespace mixcast
