#include "protocol/mesh/ladder/rung_chooser.h"

#include <cmath>

#include "protocol/mesh/tuning.h"

namespace mixcast {
namespace {

// A downlink needs this many times a rung's rate, for headers, keyframes and repairs. To leave costs the
// picture until the next keyframe, so a viewer stays for as long as the rung and its headers fit.
constexpr double kMargin = 1.5;
constexpr double kMarginToStay = 1.1;
// Estimates of an uplink wander by about this much.
constexpr double kIncumbency = 1.12;
constexpr Duration kFirstRest = 10s;
constexpr Duration kLongestRest = 160s;
constexpr Duration kRestAfterStepDown = 20s;
// For lanes to settle, and an uplink to be measured.
constexpr Duration kSettling = 4s;
// A broken lane is mended within this time, if there is any room.
constexpr Duration kLeastPatience = 1500ms;
// Viewers step down over this time, so that the rest feel the relief before all have gone.
constexpr Duration kSpread = 3s;
// A carrier takes one stream, so it must be able to give well more than that.
constexpr double kLeastGift = 2.5;

Duration doubled(Duration rest) { return std::clamp(2 * rest, kFirstRest, kLongestRest); }

// Of the rungs whose video comes, the highest that fits, or else the lowest.
Rung highest(const Level& level, const auto& fits) {
  Rung lowest = kTopRung;
  for (Rung rung = kTopRung; rung <= level.rungs.size(); ++rung) {
    if (level[rung].live && fits(lowest = rung)) break;
  }
  return lowest;
}

}  // namespace

void RungChooser::set_wish(RungWish wish) {
  wish_ = std::move(wish);
  rest_until_ = kLongAgo;
}

void RungChooser::note_downlink(Instant now, Rate bandwidth) {
  if (!downlink_)
    downlink_memory_ = now - downlink_until_ < 3 * kFirstRest ? doubled(downlink_memory_) : kFirstRest;
  downlink_ = bandwidth;
  measured_ = true;
  downlink_until_ = now + downlink_memory_;
}

void RungChooser::note_strain(Instant now, Rate rate) {
  if (downlink_) return note_failed_climb(now);
  note_downlink(now, rate);
  measured_ = false;
}

void RungChooser::note_failed_climb(Instant now) {
  rest_ = doubled(rest_);
  rest_until_ = now + from_ms(to_ms(rest_) * (0.5 + luck_ / 2));
}

void RungChooser::note_switch(Instant now, Rung from, Rung to) {
  pressure_ = 0ms;
  const bool down = from != kWholeStream && to > from;
  if (!down) rest_ = 0ms;
  entering_ = entering_ && !down;
  rest_until_ = now + (down ? kRestAfterStepDown : kSettling);
}

RungChooser::Choice RungChooser::choose(Instant now, const Facts& facts) {
  climbing_ = false;
  if (const auto wished = find_rung(facts.ladder, wish_.name)) return {*wished, SwitchReason::kChoice};
  if (const auto audio = find_rung(facts.ladder, kAudioRungName);
      audio && wish_.hidden && facts.uplink == Rate{})
    return {*audio, SwitchReason::kChoice};
  if (now >= downlink_until_) downlink_.reset();
  if (!facts.playing) rest_until_ = now + kSettling;
  const Rung watched = facts.watched;
  const Rung best = std::max({for_screen(facts), for_downlink(facts), earned(facts)});
  const Rung entry = std::max(best, facts.level.base());
  entering_ = watched == kWholeStream || (entering_ && !facts.playing);
  if (watched == kWholeStream || watched > facts.ladder.size() || (entering_ && entry < watched) ||
      !facts.level[watched].live)
    return {entry, SwitchReason::kChoice};
  if (for_downlink(facts) > watched) return {best, SwitchReason::kDownlink};
  if (for_screen(facts) > watched) return {best, SwitchReason::kChoice};
  if (best > watched) return {best, SwitchReason::kShortage};
  if (out_of_patience(now, facts))
    return {highest(facts.level, [&](Rung rung) { return rung > watched; }), SwitchReason::kShortage};

  climbing_ = best < watched;
  if (!climbing_ || now < rest_until_) return {watched};
  // The rungs below the base are nearly empty, so it does not climb through them.
  const Rung next = std::max<Rung>(best, std::min<Rung>(watched - 1, facts.level.base()));
  return {facts.level[next].open ? next : watched, SwitchReason::kRoom};
}

Rung RungChooser::choose_carried(const Facts& facts, Rung carried) const {
  if (!facts.playing || !facts.uplink || facts.watched == kWholeStream) return kWholeStream;
  double draw = luck_;
  for (auto rung = static_cast<Rung>(facts.ladder.size()); rung > facts.watched; --rung) {
    // Each rung looks at other digits of its luck.
    draw = std::fmod(draw * 61, 1.0);
    const Level::Terms& terms = facts.level[rung];
    const Rate both{terms.rate.bits_per_second + facts.level[facts.watched].rate.bits_per_second};
    const double slack = rung == carried ? kIncumbency * kIncumbency : 1;
    const bool able = *facts.uplink * (kCarriedShare * slack) >= terms.rate * kLeastGift &&
                      (!downlink_ || *downlink_ >= both * kMargin);
    if (able && draw < terms.carriers * slack) return rung;
  }
  return kWholeStream;
}

Rung RungChooser::for_screen(const Facts& facts) const {
  return highest(facts.level, [&](Rung rung) {
    return wish_.max_height == 0 || facts.ladder[rung - kTopRung].height <= wish_.max_height;
  });
}

Rung RungChooser::for_downlink(const Facts& facts) const {
  return highest(facts.level, [&](Rung rung) {
    if (!measured_ && rung >= facts.watched) return true;
    return !downlink_ ||
           *downlink_ >= facts.level[rung].rate * (rung == facts.watched ? kMarginToStay : kMargin);
  });
}

Rung RungChooser::earned(const Facts& facts) const {
  return highest(facts.level, [&](Rung rung) {
    const double uplink = facts.uplink.value_or(Rate{}).to_kbps() + Level::kTieBreak.to_kbps() * luck_;
    return uplink * (rung == facts.watched ? kIncumbency : 1) >= facts.level[rung].price.to_kbps();
  });
}

bool RungChooser::out_of_patience(Instant now, const Facts& facts) {
  const Duration step = std::min(now - std::exchange(chosen_, now), 2 * tuning::kTick);
  pressure_ =
      std::clamp<Duration>(pressure_ + (facts.lacking ? step : -step), 0ms, 2 * kLeastPatience + kSpread);
  const double streams =
      facts.uplink.value_or(Rate{}).to_kbps() / std::max(facts.level[facts.watched].rate.to_kbps(), 1.0);
  const double merit = (2 * std::min(streams / kMargin, 1.0) + luck_) / 3;
  return pressure_ > kLeastPatience + from_ms(to_ms(kSpread) * merit);
}

}  // namespace mixcast
