#include "protocol/mesh/ladder/rung_chooser.h"

#include <cmath>
#include <numbers>

#include "protocol/mesh/tuning.h"

namespace mixcast {
namespace {

// A downlink needs this many times a rung's rate, for headers, keyframes and repairs. A viewer that has no
// trouble stays with less, and below the last share it cannot even play on to the next switch point.
constexpr double kMargin = 1.4;
constexpr double kMarginToStay = 1.3;
constexpr double kMarginToFinish = 0.9;
// A page climbs only with room to catch up after a hiccup, in which its suppliers' windows close.
constexpr double kMarginToClimb = 1.8;
// A short buffer loses part of every burst, and then part of its repairs.
constexpr double kMarginOfShortBuffer = 1.5;
// Two rungs overlap only for seconds.
constexpr double kMarginOfBoth = 1.3;
// In streams of upload.
constexpr double kOwnWay = 1.6;
// Estimates of an uplink wander by about this much, and dip further for some seconds.
constexpr double kIncumbency = 1.12;
constexpr Duration kDip = 4s;
constexpr Duration kFirstRest = 10s;
constexpr Duration kLongestRest = 160s;
constexpr Duration kRestAfterStepDown = 20s;
// For lanes to settle, and an uplink to be measured.
constexpr Duration kSettling = 3s;
// A broken lane is mended within this time, if there is any room.
constexpr Duration kLeastPatience = 1500ms;
// Viewers step down over this time, so that the rest feel the relief before all have gone.
constexpr Duration kSpread = 3s;

Duration doubled(Duration rest) { return std::clamp(2 * rest, kFirstRest, kLongestRest); }

// Of the rungs whose video comes, the highest that fits, or else the lowest.
Rung highest(const Level& level, const auto& fits) {
  Rung lowest = kTopRung;
  for (auto rung = level.below(kWholeStream); rung; rung = level.below(*rung)) {
    lowest = *rung;
    if (fits(lowest)) break;
  }
  return lowest;
}

}  // namespace

void RungChooser::set_wish(RungWish wish) {
  wish_ = std::move(wish);
  rest_until_ = kLongAgo;
}

void RungChooser::note_downlink(Instant now, Rate bandwidth, bool drops) {
  drops_ = drops;
  if (!downlink_)
    downlink_memory_ = now - downlink_until_ < 3 * kFirstRest ? doubled(downlink_memory_) : kFirstRest;
  downlink_ = bandwidth;
  measured_ = true;
  full_at_ = now;
  downlink_until_ = now + downlink_memory_;
}

void RungChooser::note_strain(Instant now, Rate rate) {
  if (downlink_ && measured_ && now - full_at_ < kSettling) return;
  note_downlink(now, rate, drops_);
  measured_ = false;
}

void RungChooser::note_failed_move(Instant now) {
  pressure_ = 0ms;
  earned_ = now;
  rest_ = doubled(rest_);
  rest_until_ = now + from_ms(to_ms(rest_) * (0.5 + luck_ / 2));
}

void RungChooser::note_switch(Instant now, Rung from, Rung to) {
  pressure_ = 0ms;
  earned_ = now;
  const bool down = from != kWholeStream && to > from;
  if (!down) rest_ = 0ms;
  // It has taken the rung that fits what it measured, so to try a higher one now would only flood the line.
  if (!down && downlink_) downlink_until_ = now + downlink_memory_;
  rest_until_ = now + (down && !entering_ ? kRestAfterStepDown : kSettling);
}

RungChooser::Choice RungChooser::choose(Instant now, const Facts& facts) {
  const Level& level = facts.level;
  const Rung watched = facts.watched;
  const bool valid = watched != kWholeStream && watched <= level.ladder.size();
  climbing_ = false;
  weigh_trouble(now, facts);
  if (now >= downlink_until_ && facts.approached == kWholeStream) downlink_.reset();
  if (const auto rung = wished(facts)) return {ceiling_ = *rung, SwitchReason::kChoice};
  if (!facts.playing) rest_until_ = std::max(rest_until_, now + kSettling);
  ceiling_ = std::max(for_screen(facts), for_downlink(facts));
  const Rung best = std::max(ceiling_, earned(facts));
  const Rung entry = std::max(best, level.base());
  entering_ = watched == kWholeStream || (entering_ && !facts.playing);
  // A joiner that is about to play does not start over for a higher rung.
  const bool misplaced = entering_ && (entry > watched || (entry < watched && !facts.receiving));
  if (!valid || misplaced) return {entry, SwitchReason::kChoice, true};
  if (!level[watched].live)
    return {entry, SwitchReason::kChoice, !is_audio(level.ladder[watched - kTopRung])};
  const auto lower = step_down(now, facts, best);
  entering_ = entering_ && !lower;
  return lower ? *lower : climb(now, facts, best);
}

std::optional<RungChooser::Choice> RungChooser::step_down(Instant now, const Facts& facts, Rung best) {
  const Rate rate = facts.level[facts.watched].rate;
  if (for_downlink(facts) > facts.watched)
    return {{best, SwitchReason::kDownlink, downlink_ < rate * kMarginToFinish}};
  // Readings wander, and the switch point may be seconds away.
  const bool narrow = downlink_ && measured_ && *downlink_ < rate * (kMargin * kMarginOfBoth);
  if (narrow && facts.approached > facts.watched) return {{facts.approached, SwitchReason::kDownlink}};
  if (for_screen(facts) > facts.watched) return {{best, SwitchReason::kChoice}};
  // To begin again for a still lower rung would only keep it longer in this one.
  if (facts.level[facts.watched].is_closed())
    return {{facts.approached > facts.watched && !facts.behind ? facts.approached : best,
             SwitchReason::kShortage}};
  if (best <= facts.watched) earned_ = now;
  if (now - earned_ > from_ms(to_ms(kDip) * (1 + 2 * luck_))) return {{best, SwitchReason::kShortage}};

  const double streams = facts.uplink.value_or(Rate{}).to_kbps() / std::max(rate.to_kbps(), 1.0);
  const double merit = (2 * std::min(streams / kMargin, 1.0) + luck_) / 3;
  const auto lower = facts.level.below(facts.watched);
  const Duration patience =
      facts.approached == lower ? 0ms : kLeastPatience + from_ms(to_ms(kSpread) * merit);
  if (!lower || pressure_ <= patience) return std::nullopt;
  return {{*lower, narrow ? SwitchReason::kDownlink : SwitchReason::kShortage}};
}

RungChooser::Choice RungChooser::climb(Instant now, const Facts& facts, Rung best) {
  const Level& level = facts.level;
  climbing_ = best < facts.watched;
  if (!climbing_ || now < rest_until_ || troubled()) return {facts.watched};
  // The rungs below the base are nearly empty, so it does not climb through them.
  const Rung next = highest(level, [&](Rung rung) {
    return rung >= best && (rung >= level.base() || level.below(rung) == facts.watched);
  });
  if (facts.approached == next || draw_ < level[next].admitted) {
    draw_ = 0;  // It stays admitted while it prepares, unless the rung closes.
    return {next, SwitchReason::kRoom};
  }
  rest_until_ = now + Level::kAdmissionPeriod;
  return {facts.watched};
}

Rung RungChooser::choose_carried(const Facts& facts, Rung carried) const {
  if (!facts.uplink || facts.watched == kWholeStream) return kWholeStream;
  if (!facts.playing) return carried;
  double draw = luck_;
  for (auto rung = static_cast<Rung>(facts.level.rungs.size()); rung >= kTopRung; --rung) {
    // Each rung looks at other digits of its luck.
    draw = std::fmod(draw * 61, 1.0);
    const Level::Terms& terms = facts.level[rung];
    const double slack = rung == carried ? kIncumbency * kIncumbency : 1;
    if (draw < terms.carriers * slack && can_carry(facts, rung, slack)) return rung;
  }
  return kWholeStream;
}

bool RungChooser::can_carry(const Facts& facts, Rung rung, double slack) const {
  const bool whole = rung > facts.watched;
  const Rate rate = facts.level[rung].rate;
  return rung != facts.watched &&
         facts.uplink.value_or(Rate{}) * slack >= least_uplink_to_carry(rate, whole) &&
         may_carry_both(facts.level[facts.watched].rate, rate * (whole ? 1 : 1.0 / wire::kLanes));
}

bool RungChooser::troubled() const { return pressure_ > kLeastPatience * 2 / 3; }

bool RungChooser::carries_both(Rate downlink, Rate one, Rate other) {
  return downlink >= Rate{one.bits_per_second + other.bits_per_second} * kMarginOfBoth;
}

std::optional<Rung> RungChooser::wished(const Facts& facts) const {
  const auto audio = find_rung(facts.level.ladder, kAudioRungName);
  return audio && wish_.hidden && facts.uplink == Rate{} ? audio : find_rung(facts.level.ladder, wish_.name);
}

Rung RungChooser::for_screen(const Facts& facts) const {
  return highest(facts.level, [&](Rung rung) {
    return wish_.max_height == 0 || facts.level.ladder[rung - kTopRung].height <= wish_.max_height;
  });
}

Rung RungChooser::for_downlink(const Facts& facts) const {
  return highest(facts.level, [&](Rung rung) {
    if (!measured_ && rung >= facts.watched) return true;
    const double to_stay = drops_ ? kMarginOfShortBuffer : kMarginToStay;
    const double to_enter = facts.has_page && rung < facts.watched ? kMarginToClimb : kMargin;
    const double margin =
        std::max(rung == facts.approached ? to_enter / kIncumbency : to_enter, to_stay * 1.03);
    return !downlink_ || *downlink_ >= facts.level[rung].rate * (rung == facts.watched ? to_stay : margin);
  });
}

Rung RungChooser::earned(const Facts& facts) const {
  return highest(facts.level, [&](Rung rung) {
    const double uplink = facts.uplink.value_or(Rate{}).to_kbps() + Level::kTieBreak.to_kbps() * luck_;
    // A rung that lives on carriers has no slack for a rough mesh, so there a climber must bring all that it
    // takes.
    const bool pays_its_way =
        facts.level[rung].price <= Level::kTieBreak || uplink >= facts.level[rung].rate.to_kbps() * kOwnWay;
    if (facts.rough && rung < facts.watched && rung != facts.approached && !pays_its_way) return false;
    return uplink * (rung == facts.watched || rung == facts.approached ? kIncumbency : 1) >=
           facts.level[rung].price.to_kbps();
  });
}

void RungChooser::weigh_trouble(Instant now, const Facts& facts) {
  const Duration step = std::min(now - std::exchange(chosen_, now), 2 * tuning::kTick);

  const int troubles = int{facts.lacking} + int{facts.behind};
  pressure_ = std::clamp<Duration>(pressure_ + (troubles > 0 ? troubles * step : -step), 0ms,
                                   2 * kLeastPatience + kSpread);
  // Steps of the golden ratio spread the draws of its tries evenly.
  if (now < rest_until_)
    draw_ = std::fmod(luck_ + to_seconds(rest_until_.time_since_epoch()) * std::numbers::phi, 1.0);
}

}  // namespace mixcast
