#include "origin/export/gap_filler.h"

namespace mixcast {
namespace {

// Nobody notices sound that is less early (ITU-R BT.1359).
constexpr std::int64_t kMostAhead = kTsTicksPerSecond * 45 / 1000;
// Timestamps that follow a burst of arrivals make up for a gap with so much overlap.
constexpr std::int64_t kMostBehind = kTsTicksPerSecond / 2;

}  // namespace

GapFiller::GapFiller(const Remux& remux, Ends ends, Remux::Visitor visit)
    : remux_(remux), ends_(ends), visit_(std::move(visit)) {
  for (std::size_t index = 0; index < remux.tracks().size(); ++index) {
    const Remux::Track& track = remux.tracks()[index];
    if (track.is_audio()) sounds_[index] = {track.stream, silence_like(track.stream, track.first_unit)};
  }
}

Result<> GapFiller::add(const Remux::Unit& unit) {
  const auto sound = sounds_.find(unit.track);
  const Result<> filled = sound != sounds_.end()                 ? fill_before(unit, sound->second)
                          : unit.group && ends_ == Ends::kFilled ? follow_picture(unit)
                                                                 : Result<>{};
  return filled.and_then([&] { return visit_(unit); });
}

Result<> GapFiller::follow_picture(const Remux::Unit& picture) {
  const std::int64_t now = picture.dts + picture.shift;
  for (auto& [index, sound] : sounds_) {
    const Remux::Track& track = remux_.tracks()[index];
    const auto onset = track.onsets.find(sound.units);
    if (!sound.silence || (onset == track.onsets.end() && sound.units < track.units)) continue;
    if (!sound.last) sound.end = now;
    // A track may begin or end a little apart from the pictures.
    const std::int64_t limit = onset != track.onsets.end() ? onset->second.time - kMostBehind
                               : sound.is_silent           ? INT64_MAX
                                                           : now - kMostBehind;
    while (sound.end <= std::min(now, limit)) {
      if (auto written = write_silence(index, sound.end); !written) return written;
    }
  }
  return {};
}

Result<> GapFiller::fill_before(const Remux::Unit& unit, Sound& sound) {
  const std::int64_t time = unit.dts + unit.shift;
  if (sound.stream != unit.stream()) sound.silence.reset();
  sound.stream = unit.stream();
  if (auto silence = silence_like(unit.stream(), unit.bytes)) sound.silence = std::move(silence);
  if (sound.last && sound.silence) {
    const std::int64_t frame = sound.silence->ticks;
    if (const std::int64_t gap = time - sound.end; 2 * std::abs(gap) >= frame)
      sound.ahead = std::max(sound.ahead + gap, -kMostBehind);
    // Earlier gaps may need more frames than this one has room for, so they move closer together.
    const std::int64_t from = std::max(*sound.last, sound.end - frame);
    const std::int64_t count = sound.ahead <= kMostAhead ? 0
                                                         : std::min((sound.ahead + frame / 2) / frame,
                                                                    2 * (time - from) / frame - 1);
    for (std::int64_t each = 1; each <= count; ++each, sound.ahead -= frame) {
      if (auto written = write_silence(unit.track, from + (time - from) * each / (count + 1)); !written)
        return written;
    }
  }
  ++sound.units;
  sound.last = time;
  sound.end = time + unit.duration;
  sound.is_silent = false;
  return {};
}

Result<> GapFiller::write_silence(std::size_t track, std::int64_t time) {
  Sound& sound = sounds_[track];
  Remux::Unit unit{.track = track, .shift = time, .silence_of = sound.stream};
  unit.bytes = sound.silence->frame;
  sound.last = time;
  sound.end = time + sound.silence->ticks;
  sound.is_silent = true;
  return visit_(unit);
}

}  // namespace mixcast
