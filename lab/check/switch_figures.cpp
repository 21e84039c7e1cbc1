#include "lab/check/switch_figures.h"

#include <utility>

namespace mixcast::lab {
namespace {

constexpr Duration kSettling = 30s;
constexpr Duration kNearSwitch = 2s;
// A downlink with this many times the top rung's rate limits nobody.
constexpr double kAmpleDownlink = 2.5;

Rate narrowed_to(const RunFacts& facts, Duration at) {
  Rate least{INT64_MAX};
  for (const auto& [span, rate] : facts.narrowings) {
    if (Span{span.from, span.to + 1s}.contains(at)) least = std::min(least, rate);
  }
  return least;
}

}  // namespace

void SwitchFigures::played(const Moment& now, const Publication& segment, Rung rung, bool unbroken) {
  if (rung == kWholeStream || rung > now.record.facts.rungs.size()) return;
  if (rung_ != kWholeStream && rung != rung_) note_switch(now, segment.born, rung);
  rung_ = rung;
  if (narrowing_ && !segment.empty_in(rung)) time_step_down(now, segment, unbroken);
  if (widened_ && rung <= former_)
    now.tally.experience.step_up.add(now.at - *std::exchange(widened_, std::nullopt));
}

void SwitchFigures::changed(const Moment& now, Change change) {
  if (rung_ == kWholeStream) return;
  // One that never stepped down counts with all the time that it had.
  if (narrowing_) now.tally.experience.step_down.add(now.at - narrowing_->at);
  narrowing_.reset();
  const bool was_narrow = std::exchange(narrow_, change == Change::kNarrowed);
  if (narrow_) {
    narrowing_ = {.at = now.at, .downlink = narrowed_to(now.record.facts, now.at)};
    former_ = rung_;
    widened_.reset();
  } else if (was_narrow && change == Change::kRecovered && rung_ > former_) {
    widened_ = now.at;
  }
}

void SwitchFigures::finish(const Moment& now, const BadMinutes& minutes) {
  if (rung_ == kWholeStream) return;
  Experience& sums = now.tally.experience;
  sums.settled_time += std::max<Duration>(now.at - started_ - kSettling, 0s);
  if (widened_ && now.at - *widened_ > kSettling) sums.step_up.add(now.at - *widened_);
  for (const Duration born : switches_) {
    if (minutes.excuses(born)) continue;
    ++sums.switches;
    sums.glitchy_switches += minutes.glitched({born - kNearSwitch, born + kNearSwitch}) ? 1 : 0;
  }
  const RungShape& top = now.record.facts.rungs.front();
  const bool limited = former_ != kWholeStream || now.viewer.downlink < top.bitrate * kAmpleDownlink ||
                       (now.viewer.max_height != 0 && now.viewer.max_height < top.info.height);
  if (!limited && now.at - started_ > kSettling && now.at >= now.record.facts.duration)
    sums.earnings.emplace_back(now.viewer.uplink, rung_);
}

void SwitchFigures::note_switch(const Moment& now, Duration born, Rung to) {
  Experience& sums = now.tally.experience;
  switches_.push_back(born);
  sums.settled_switches += now.at - started_ > kSettling ? 1 : 0;
  sums.steps_up += to < rung_ ? 1 : 0;
  sums.reversals += to > rung_ && stepped_up_ && now.at - *stepped_up_ <= kSettling ? 1 : 0;
  stepped_up_ = to < rung_ ? std::optional{now.at} : std::nullopt;
}

void SwitchFigures::time_step_down(const Moment& now, const Publication& segment, bool unbroken) {
  const bool glitch = narrowing_->pace.glitch({segment.born, now.at - segment.born}).has_value();
  std::optional<Duration>& since = narrowing_->fits_since;
  if (glitch || !unbroken || !since) since = now.at;
  if (now.record.facts.rungs[rung_ - kTopRung].bitrate > narrowing_->downlink) since.reset();
  if (!since || now.at - *since < 1s) return;
  now.tally.experience.step_down.add(*since - narrowing_->at);
  narrowing_.reset();
}

}  // namespace mixcast::lab
