#include "origin/archive/kept/rounds.h"

namespace mixcast {
namespace {

// A longer round cannot pass for skew.
constexpr Duration kLongestRound = 2 * kMostSkew;
// Births say nothing of so small a skew.
constexpr Duration kLevel = 500ms;

}  // namespace

void Rounds::add(std::span<const Part> parts) {
  std::map<Look, Duration> last_born;
  for (const VideoFrame* before = nullptr; const Part& part : parts) {
    if (part.frame == nullptr || (before != nullptr && before->dts == part.frame->dts)) continue;
    before = part.frame;
    for (const bool by_stamp : {false, true}) {
      const auto [last, is_first] = last_born.emplace(look_of(*part.frame, by_stamp), part.frame->born);
      const Duration period =
          std::chrono::abs(part.frame->born - std::exchange(last->second, part.frame->born));
      if (is_first || period > kLongestRound) continue;
      Duration& least = periods_.emplace(last->first, period).first->second;
      least = std::min(least, period);
    }
  }
}

int Rounds::order(Take theirs, Take ours, std::int64_t offset, bool same_starts) const {
  const std::int64_t step = ticks_between(0, offset);
  const bool by_stamp = step == 0;
  std::optional<Duration> skew;
  for (const VideoFrame& frame : theirs) {
    const auto [index, found] = find_frame(ours, frame.dts + offset);
    if (!found || ours[index].picture != frame.picture) continue;
    if (!skew) skew = ours[index].born - frame.born;
    const bool is_whole = &frame != &theirs.back() && index + 1 < ours.size();
    if (is_whole && ours[index].sound == frame.sound && !periods_.contains(look_of(frame, by_stamp)))
      return 0;
  }
  const Duration round = std::min(shortest(theirs, by_stamp), shortest(ours, by_stamp));
  if (!skew || round == kLongestRound) return 0;
  const bool stamps_may_hold = std::chrono::abs(*skew - step * 1000 / kTsTicksPerSecond * 1ms) <= kMostSkew;
  if (same_starts && !by_stamp && stamps_may_hold && allows(theirs, ours, offset - step))
    return step > 0 ? 1 : -1;
  if (std::chrono::abs(*skew) <= std::max(round / 2, kLevel)) return 0;
  return *skew > 0s ? 1 : -1;
}

Duration Rounds::shortest(Take take, bool by_stamp) const {
  Duration least = kLongestRound;
  for (const VideoFrame& frame : take) {
    if (const auto found = periods_.find(look_of(frame, by_stamp)); found != periods_.end())
      least = std::min(least, found->second);
  }
  return least;
}

Rounds::Look Rounds::look_of(const VideoFrame& frame, bool by_stamp) {
  return {frame.picture, frame.sound, by_stamp ? std::optional{ticks_between(0, frame.dts)} : std::nullopt};
}

}  // namespace mixcast
