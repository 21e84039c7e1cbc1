#include "origin/export/gap_filler.h"

#include "media/audio_frame.h"

namespace mixcast {
namespace {

// Nobody notices sound that is less early (ITU-R BT.1359).
constexpr std::int64_t kMostAhead = kTsTicksPerSecond * 45 / 1000;
// Timestamps that follow a burst of arrivals make up for a gap with so much overlap.
constexpr std::int64_t kMostBehind = kTsTicksPerSecond / 2;
// They take up to so long for that, and so many units outlast it.
constexpr std::int64_t kLookahead = 2 * kTsTicksPerSecond;
constexpr std::size_t kHeldUnits = 2048;

// What rounding to ticks adds to a frame's length. At 44.1 kHz that is a third of a second in an hour.
double rounding_of(const Remux::Unit& unit) {
  std::vector frames{read_adts_header(unit.bytes)};
  if (frames[0].state != AudioFrameHeader::State::kValid) frames = whole_frames_in(unit.bytes);
  std::erase_if(frames, [](const AudioFrameHeader& each) { return each.sample_rate == 0; });
  double sum = 0;
  for (const AudioFrameHeader& each : frames)
    sum += static_cast<double>(each.ticks() * each.sample_rate - each.samples * kTsTicksPerSecond) /
           each.sample_rate;
  return sum;
}

}  // namespace

GapFiller::GapFiller(const Remux& remux, Ends ends, Remux::Visitor visit)
    : remux_(remux), ends_(ends), visit_(std::move(visit)) {
  for (std::size_t index = 0; index < remux.tracks().size(); ++index) {
    const Remux::Track& track = remux.tracks()[index];
    if (track.is_audio()) sounds_[index] = {track.stream, silence_like(track.stream, track.first_unit)};
  }
}

Result<> GapFiller::play() {
  const auto add = [&](const Remux::Unit& unit) {
    held_.push_back(unit);
    return pass_on(kHeldUnits);
  };
  return remux_.play(add).and_then([&] { return pass_on(0); });
}

Result<> GapFiller::pass_on(std::size_t most_held) {
  for (; held_.size() > most_held; held_.pop_front()) {
    const Remux::Unit& unit = held_.front();
    const auto sound = sounds_.find(unit.track);
    const Result<> filled = sound != sounds_.end()                 ? fill_before(unit, sound->second)
                            : unit.group && ends_ == Ends::kFilled ? follow_picture(unit)
                                                                   : Result<>{};
    if (auto visited = filled.and_then([&] { return visit_(unit); }); !visited) return visited;
  }
  return {};
}

// The least by which that frame, or one soon after it, would play early.
std::int64_t GapFiller::lasting_lead(const Remux::Unit& unit, const Sound& sound) const {
  const std::int64_t now = unit.dts + unit.shift;
  auto least = static_cast<std::int64_t>(sound.ahead);
  std::int64_t heard = now - least;
  for (const Remux::Unit& each : held_) {
    if (each.track != unit.track) continue;
    const std::int64_t time = each.dts + each.shift;
    if (least <= kMostAhead || time > now + kLookahead) break;
    least = std::min(least, time - heard);
    heard += each.duration;
  }
  return least;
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
    sound.ahead = std::max<double>(sound.ahead + static_cast<double>(time - sound.end), -kMostBehind);
    const std::int64_t lead = lasting_lead(unit, sound);
    // Earlier gaps may need more frames than this one has room for, so they move closer together.
    const std::int64_t from = std::max(*sound.last, sound.end - frame);
    const std::int64_t count =
        lead <= kMostAhead ? 0 : std::min((lead + frame / 2) / frame, 2 * (time - from) / frame - 1);
    for (std::int64_t each = 1; each <= count; ++each) {
      sound.ahead -= static_cast<double>(frame);
      if (auto written = write_silence(unit.track, from + (time - from) * each / (count + 1)); !written)
        return written;
    }
  }
  ++sound.units;
  sound.last = time;
  sound.end = time + unit.duration;
  sound.ahead += rounding_of(unit);
  sound.is_silent = false;
  return {};
}

Result<> GapFiller::write_silence(std::size_t track, std::int64_t time) {
  Sound& sound = sounds_[track];
  Remux::Unit unit{.track = track, .shift = time, .made_for = sound.stream};
  unit.bytes = sound.silence->frame;
  sound.last = time;
  sound.end = time + sound.silence->ticks;
  sound.ahead += rounding_of(unit);
  sound.is_silent = true;
  return visit_(unit);
}

}  // namespace mixcast
