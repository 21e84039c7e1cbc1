#include "media/silence_filler.h"

#include <bitstream/mpeg/ts.h>

#include "media/pes_writer.h"

namespace mixcast {
namespace {

constexpr std::int64_t kPatience = kTsTicksPerSecond;  // Muxers gather up to 0.7 s of audio.
// A track that is further behind runs by another clock.
constexpr std::int64_t kLongestFill = StreamTimeline::kMostStepAhead + kPatience;

constexpr std::int64_t kTimestampMask = (std::int64_t{1} << 33) - 1;

// After so many, it is only the audio that has another clock.
constexpr int kMostStrays = 8;

// Until a track's first frame. Both are stereo at 48 kHz.
constexpr std::array<std::uint8_t, 7> kUsualAac{0xff, 0xf1, 0x4c, 0x80, 0, 0x1f, 0xfc};
constexpr std::array<std::uint8_t, 7> kUsualMp3{0xff, 0xfb, 0x14};

bool is_aac(const ElementaryStream& stream) { return stream.syntax() == ElementaryStream::Syntax::kAdts; }
bool is_filled(const ElementaryStream& stream) {
  return is_aac(stream) || stream.type == 3 || stream.type == 4;
}

// The encoder's packets keep their counters, so that servers agree again whatever each has added.
void announce_counter(int pid, int next, Bytes& out) {
  out.resize(out.size() + kTsPacketBytes);
  std::uint8_t* packet = &out[out.size() - kTsPacketBytes];
  ts_init(packet);
  ts_set_pid(packet, pid);
  ts_set_cc(packet, (next + 15) % 16);
  ts_set_adaptation(packet, kTsPacketBytes - TS_HEADER_SIZE - 1);
  tsaf_set_discontinuity(packet);
}

int packets_of(const PesPacket& pes) {
  Bytes bytes;
  int counter = 0;
  append_pes(bytes, 0, counter, pes);
  return static_cast<int>(bytes.size() / kTsPacketBytes);
}

}  // namespace

Bytes SilenceFiller::pass(ByteView media) {
  Bytes out;
  out.reserve(media.size());
  for (const TsPacket packet : ts_packets(media)) {
    const PacketReading& reading = reader_.add(packet);
    if (reading.is_repeat) continue;
    if (reading.track != nullptr && is_filled(*reading.track)) {
      pass_audio(packet, reading, out);
      continue;
    }
    out.insert(out.end(), packet.bytes().begin(), packet.bytes().end());
    for (const AccessUnit& picture : reading.begun) {
      if (picture.pid == reader_.video_pid() && picture.stamped) note_picture(picture, out);
    }
  }
  const ByteView rest = media.last(media.size() % kTsPacketBytes);
  out.insert(out.end(), rest.begin(), rest.end());
  return out;
}

void SilenceFiller::skip() {
  for (auto& [pid, track] : tracks_)
    track = {.type = track.type, .silence = track.silence, .counter = track.counter};
}

SilenceFiller::Track& SilenceFiller::track_of(const ElementaryStream& stream) {
  Track& track = tracks_[stream.pid];
  if (std::exchange(track.type, stream.type) != stream.type)
    track.silence = *silence_like(stream, is_aac(stream) ? kUsualAac : kUsualMp3);
  return track;
}

void SilenceFiller::note_picture(const AccessUnit& picture, Bytes& out) {
  for (auto& [pid, track] : tracks_) {
    if (!picture.jumps) continue;
    track.next_pts = track.quiet_since = std::nullopt;
    track.has_sounded = false;
  }
  for (const ElementaryStream& stream : reader_.tables().streams()) {
    if (!is_filled(stream)) continue;
    Track& track = track_of(stream);
    track.next_pts = track.next_pts.value_or(picture.dts);
    track.quiet_since = track.quiet_since.value_or(picture.dts);
    // Audio that comes steadily late must be able to catch up with the silence.
    if ((track.filling && !track.dropping) || ticks_between(*track.quiet_since, picture.dts) > kPatience)
      fill(stream.pid, picture.dts - kPatience, out);
  }
}

bool SilenceFiller::drops(Track& track, std::int64_t pts) const {
  const std::int64_t step = ticks_between(track.next_pts.value_or(pts), pts);
  if (track.filling && 2 * step < -track.silence.ticks && step > -kLongestFill) return true;
  const bool jumps = reader_.video_pid() && (step < -kPatience || step > kLongestFill);
  track.strays = jumps ? track.strays + 1 : 0;
  return jumps && track.strays <= kMostStrays;
}

void SilenceFiller::pass_audio(const TsPacket& packet, const PacketReading& reading, Bytes& out) {
  Track& track = track_of(*reading.track);
  if (packet.starts_unit()) track.dropping = packet.dts() && drops(track, *packet.dts());
  if (track.dropping && !packet.payload().empty()) {
    track.is_out_of_count = true;
    track.quiet_since.reset();
    return;
  }
  if (!packet.payload().empty()) {
    if (track.filling && track.next_pts && packet.dts()) fill(packet.pid(), *packet.dts(), out);
    if (std::exchange(track.is_out_of_count, false)) announce_counter(packet.pid(), packet.counter(), out);
    track.filling = false;
    track.quiet_since.reset();
  }
  for (const AccessUnit& frame : reading.finished) {
    if (auto silence = silence_like(*reading.track, frame.bytes)) track.silence = std::move(*silence);
    track.next_pts = frame.pts + length_of_sound(*reading.track, frame);
    track.has_sounded = true;
  }
  if (!packet.payload().empty()) track.counter = (packet.counter() + 1) % 16;
  out.insert(out.end(), packet.bytes().begin(), packet.bytes().end());
  if (track.is_out_of_count) ts_set_cc(&out[out.size() - kTsPacketBytes], (track.counter + 15) % 16);
}

// With no audio to go on from, its timestamps are multiples of a frame's length, and its counters follow from
// them. So servers add the same bytes to a silent stream, whenever they have joined.
void SilenceFiller::fill(int pid, std::int64_t until, Bytes& out) {
  Track& track = tracks_[pid];
  std::int64_t& pts = *track.next_pts;
  if (ticks_between(pts, until) > kLongestFill) return;
  const auto& [frame, length] = track.silence;
  for (;; pts += length) {
    const std::int64_t place = ((pts + length / 2) & kTimestampMask) / length;
    if (!track.has_sounded) pts = place * length;
    if (2 * ticks_between(pts, until) < length) return;
    const PesPacket pes{PesPacket::kAudioStream, {{{pts, pts}}}, frame};
    const int counter = track.has_sounded ? track.counter : static_cast<int>(place * packets_of(pes) % 16);
    if (std::exchange(track.counter, counter) != counter) announce_counter(pid, counter, out);
    track.is_out_of_count = true;
    track.filling = true;
    append_pes(out, pid, track.counter, pes);
  }
}

}  // namespace mixcast
