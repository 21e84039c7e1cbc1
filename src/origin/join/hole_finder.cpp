#include "origin/join/hole_finder.h"

#include <boost/container_hash/hash.hpp>

#include "media/audio_frame.h"
#include "media/restamp.h"
#include "origin/join/pictures.h"
#include "origin/join/transcoded_rung.h"

namespace mixcast::joiner {
namespace {

using Kind = ElementaryStream::Kind;

// Audio is written up to a second from its picture, and two servers may date that a second apart.
constexpr Duration kNear = 3s;

bool has_near(const std::set<EventTime>& times, EventTime time) {
  return times.lower_bound(time - kNear) != times.upper_bound(time + kNear);
}

}  // namespace

void HoleFinder::Steps::add(const TsPacket& packet, std::int64_t shift, EventTime born) {
  const int pid = packet.pid();
  Track& track = tracks[pid];
  if (packet.payload().empty() || track.repeats.is_repeat(packet)) return;
  const ElementaryStream* stream = reader.tables().find(pid);
  if (stream != nullptr && stream->kind() == Kind::kVideo) {
    const auto dts = packet.dts();
    if (dts && (pid == reader.video_pid() || !is_transcoded(reader.tables().videos())))
      note_frame(pid, *dts + shift, {}, born);
    return;
  }
  std::array<std::uint8_t, kTsPacketBytes> copy{};
  std::ranges::copy(packet.bytes(), copy.begin());
  shift_timestamps(copy, shift);
  track.counter = (track.counter + 1) % 16;  // Each muxer has counted for itself.
  copy[3] = (copy[3] & 0xf0) | track.counter;
  const PacketReading& reading = reader.add(TsPacket{copy});
  if (reading.track == nullptr || reading.track->kind() != Kind::kAudio) return;
  for (const AccessUnit& unit : reading.finished) {
    ByteView rest = unit.bytes;
    std::int64_t time = unit.dts;
    for (const AudioFrameHeader& frame : whole_frames_in(unit.bytes)) {
      if (frame.sample_rate == 0) break;
      note_frame(pid, std::exchange(time, time + frame.ticks()), rest.first(frame.size), born);
      rest = rest.subspan(frame.size);
    }
    if (rest.size() == unit.bytes.size()) note_frame(pid, time, rest, born);
    if (reading.track->syntax() != ElementaryStream::Syntax::kAdts) continue;
    const std::int64_t due = std::exchange(track.due, unit.dts + unit.duration).value_or(unit.dts);
    if (is_audio_loss(ticks_between(due, unit.dts))) holes.insert(born);
  }
}

void HoleFinder::Steps::note_frame(int pid, std::int64_t time, ByteView sound, EventTime born) {
  constexpr std::size_t kMostRecent = 64;
  Track& track = tracks[pid];
  const std::size_t digest = boost::hash_range(sound.begin(), sound.end());
  const std::int64_t ticks = track.latest ? ticks_between(time, *track.latest) : INT64_MIN;
  // Sound behind a loss that leaves no mark is dated a little early, and yet is new.
  if (ticks > kMostJitter || (ticks >= -kRounding && std::ranges::count(track.recent, digest) > 0))
    back.push_back({pid, sound.empty(), ticks, track.born, born});
  track.latest = time;
  track.born = born;
  track.recent.push_back(digest);
  if (track.recent.size() > kMostRecent) track.recent.pop_front();
}

void HoleFinder::Steps::begin_anew() {
  std::ignore = reader.flush();
  tracks.clear();
}

void HoleFinder::note_seam(Surroundings old_input, Surroundings new_input, EventTime born) {
  seams_.insert(born);
  input_.begin_anew();
  for (const Surroundings& take : {old_input, new_input}) {
    Steps around{input_.reader};
    for (const ByteView media : {take.before, take.after}) {
      for (const TsPacket packet : ts_packets(media)) around.add(packet, 0, born);
    }
    std::ranges::copy(around.back, std::back_inserter(input_.back));
  }
}

void HoleFinder::note_input(const TsPacket& packet, EventTime born) {
  input_.add(packet, 0, born);
  if (packet.pid() == kPatPid) pat_counter_ = packet.counter();
  if ((packet.pes_stream().value_or(0) & 0xf0) != 0xe0 || !std::exchange(has_video_, true)) return;
  if (packet.random_access() && packet.counter() == 0 && pat_counter_ == 0) restarts_.insert(born);
}

std::set<EventTime> HoleFinder::holes() const {
  std::set<EventTime> holes = result_.holes;
  std::erase_if(holes, [&](EventTime hole) { return !has_near(seams_, hole) || has_near(restarts_, hole); });
  return holes;
}

std::set<EventTime> HoleFinder::repeats() const {
  std::set<EventTime> found;
  for (const StepBack& step : result_.back) {
    // A new encoder takes all tracks far back, but that explains no step of a few frames.
    const auto explains = [&](const StepBack& own) {
      const bool is_alike = (own.pid == step.pid || own.is_video) && own.ticks <= step.ticks + kLongestFrame;
      return step.from - kNear <= own.to && own.to <= step.to + kNear &&
             (is_alike || step.ticks > kLongestFrame);
    };
    if (has_near(seams_, step.to) && std::ranges::none_of(input_.back, explains)) found.insert(step.to);
  }
  return found;
}

}  // namespace mixcast::joiner
