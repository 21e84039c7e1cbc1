#include "origin/export/timeline.h"

#include <algorithm>
#include <utility>

#include "media/ts_packet.h"

namespace mixcast {
namespace {

constexpr std::int64_t kLongestStep = kTsTicksPerSecond;
constexpr std::int64_t kMostJitter = kTsTicksPerSecond / 4;
// How far apart in time a muxer may write its tracks.
constexpr std::int64_t kWidestSkew = 10 * kTsTicksPerSecond;

// The nearest value that is the same in 33 bits.
std::int64_t unwrap(std::int64_t difference) { return difference << 31 >> 31; }

}  // namespace

std::int64_t Timeline::place(int track_number, std::int64_t dts, std::int64_t pts, std::int64_t pause,
                             bool unbroken) {
  const std::int64_t jitter = unbroken ? kMostJitter : 0;
  const bool first = std::exchange(expects_break_, false);
  Track& track = tracks_[track_number];
  std::int64_t placed = end_ + unwrap(dts + shift_ + track.apart - end_);
  const std::int64_t step = unwrap(dts - std::exchange(track.dts, dts));
  const bool goes_on = track.part >= 0 && step >= -jitter && step <= kLongestStep + pause;
  if (goes_on && track.part != part_ && std::abs(placed - end_) > kWidestSkew &&
      end_ - track.end < kWidestSkew + pause) {
    track.apart += track.placed + step - placed;
    placed = track.placed + step;
    track.part = part_;
  }
  // The next encoder's tracks may share their clock.
  if (const std::int64_t shared = unwrap(dts + shift_ - end_); !goes_on && std::abs(shared) <= kWidestSkew) {
    track.apart = 0;
    placed = end_ + shared;
  }
  const bool follows = track.part != part_;
  const bool leaps = step > kLongestStep + pause && placed > end_ + kLongestStep;
  const bool at_break = follows ? first || std::abs(placed - end_) > kWidestSkew : step < -jitter || leaps;
  if (at_break) {
    placed = end_;
    track.apart = 0;
    ++part_;
    earlier_shifts_.push_back(shift_);
    delays_.push_back(0);
  } else if (follows) {
    delay_part(std::max<std::int64_t>(track.end - placed, 0));
    placed = std::max(placed, track.end);
  } else if (step > 0 && step <= kLongestStep + pause) {
    track.step = std::min(step, kLongestStep);
  }
  shift_ = placed - dts - track.apart;
  track.placed = placed;
  track.part = part_;
  track.end = std::max(
      track.end, placed + std::clamp<std::int64_t>(unwrap(pts - dts), 0, kLongestStep + pause) + track.step);
  end_ = std::max(end_, track.end);
  return placed - dts;
}

std::optional<std::int64_t> Timeline::place_late(int track_number, std::int64_t dts, std::int64_t pts) {
  const auto found = tracks_.find(track_number);
  if (found == tracks_.end()) return begin_late(track_number, dts);
  if (end_ - found->second.end <= kLongestStep) return std::nullopt;
  Track& track = found->second;
  std::vector<std::int64_t> shifts{track.placed - track.dts, shift_};
  shifts.insert(shifts.end(), earlier_shifts_.rbegin(), earlier_shifts_.rend());
  const auto step_by = [&](std::int64_t shift) { return unwrap(dts + shift - track.placed); };
  const auto fitting = std::ranges::find_if(
      shifts, [&](auto shift) { return step_by(shift) >= -kMostJitter && step_by(shift) <= kLongestStep; });
  if (fitting == shifts.end()) return std::nullopt;
  track.placed += step_by(*fitting);
  if (fitting != shifts.begin()) track.placed = std::max(track.placed, track.end);
  track.dts = dts;
  track.apart = unwrap(track.placed - dts - shift_);
  track.part = part_;
  track.end = std::max(
      track.end, track.placed + std::clamp<std::int64_t>(unwrap(pts - dts), 0, kLongestStep) + track.step);
  return track.placed - dts;
}

// It belongs to the earliest part whose shift puts it inside the recording.
std::optional<std::int64_t> Timeline::begin_late(int track_number, std::int64_t dts) {
  const auto placed_by = [&](std::int64_t shift) { return end_ + unwrap(dts + shift - end_); };
  if (expects_break_ || std::abs(placed_by(shift_) - end_) <= kWidestSkew) return std::nullopt;
  std::vector<std::int64_t> shifts{earlier_shifts_.begin() + 1, earlier_shifts_.end()};
  shifts.push_back(shift_);
  const auto fitting = std::ranges::find_if(
      shifts, [&](auto shift) { return placed_by(shift) >= 0 && placed_by(shift) < end_; });
  if (fitting == shifts.end()) return std::nullopt;
  const std::int64_t placed = placed_by(*fitting);
  tracks_[track_number] = {
      .dts = dts, .placed = placed, .apart = unwrap(placed - dts - shift_), .end = placed + 1, .part = part_};
  return placed - dts;
}

void Timeline::expect_break(int track, int leader) {
  const auto is_current = [&](int number) {
    const auto found = tracks_.find(number);
    return found != tracks_.end() && found->second.part == part_;
  };
  expects_break_ |= !is_current(track) && is_current(leader) && end_ - tracks_[leader].end < kLongestStep;
}

void Timeline::delay_part(std::int64_t ticks) {
  delays_.back() += ticks;
  for (auto& [number, track] : tracks_) {
    if (track.part != part_) continue;
    track.placed += ticks;
    track.end += ticks;
    end_ = std::max(end_, track.end);
  }
}

}  // namespace mixcast
