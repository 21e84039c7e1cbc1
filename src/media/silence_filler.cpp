#include "media/silence_filler.h"

#include <bitstream/mpeg/aac.h>
#include <bitstream/mpeg/ts.h>

#include <string_view>

#include "media/audio_frame.h"
#include "media/pes_writer.h"

namespace mixcast {
namespace {

constexpr std::int64_t kPatience = kTsTicksPerSecond;  // Muxers gather up to 0.7 s of audio.
// A track that is further behind runs by another clock.
constexpr std::int64_t kLongestFill = StreamTimeline::kMostStepAhead + kPatience;

bool is_aac(const ElementaryStream& stream) { return stream.syntax() == ElementaryStream::Syntax::kAdts; }

// Every channel has no scale factor bands (ISO/IEC 14496-3, 4.4.2.1).
Bytes silent_frame(ByteView header) {
  // The ids of the elements in each channel configuration: 0 is one channel, 1 a pair, and 3 the LFE.
  constexpr std::array<std::string_view, 8> kElements{"1", "0", "1", "01", "010", "011", "0113", "01113"};
  constexpr int kChannelBits = 22;
  constexpr unsigned kEnd = 7;
  Bytes frame{header.begin(), header.end()};
  std::size_t used = 0;
  const auto put = [&](unsigned value, int bits) {
    for (; bits-- > 0; ++used) {
      if (used % 8 == 0) frame.push_back(0);
      frame.back() |= (value >> bits & 1) << (7 - used % 8);
    }
  };
  std::array<unsigned, 4> tags{};
  for (const char digit : kElements[adts_get_channels(header.data())]) {
    const unsigned id = digit - '0';
    put(id, 3);
    put(tags[id]++, 4);
    put(0, kChannelBits);
    put(0, id == 1 ? 1 + kChannelBits : 0);
  }
  put(kEnd, 3);
  frame[1] |= 1;  // It has no CRC.
  adts_set_length(frame.data(), frame.size());
  adts_set_num_blocks(frame.data(), 0);
  return frame;
}

}  // namespace

Bytes SilenceFiller::pass(ByteView media) {
  Bytes out;
  out.reserve(media.size());
  for (const TsPacket packet : ts_packets(media)) {
    const PacketReading& reading = reader_.add(packet);
    if (reading.is_repeat) continue;
    if (reading.track != nullptr && is_aac(*reading.track)) {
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
  for (auto& [pid, track] : tracks_) track.next_pts = track.quiet_since = std::nullopt;
}

void SilenceFiller::note_picture(const AccessUnit& picture, Bytes& out) {
  if (picture.jumps) skip();
  for (const ElementaryStream& stream : reader_.tables().streams()) {
    if (!is_aac(stream)) continue;
    Track& track = tracks_[stream.pid];
    track.next_pts = track.next_pts.value_or(picture.dts);
    track.quiet_since = track.quiet_since.value_or(picture.dts);
    if (track.filling || ticks_between(*track.quiet_since, picture.dts) > kPatience)
      fill(stream.pid, picture.dts - kPatience, out);
  }
}

void SilenceFiller::pass_audio(const TsPacket& packet, const PacketReading& reading, Bytes& out) {
  Track& track = tracks_[packet.pid()];
  if (!packet.payload().empty()) {
    if (track.filling && track.next_pts && packet.dts()) fill(packet.pid(), *packet.dts(), out);
    track.filling = false;
    track.quiet_since.reset();
  }
  for (const AccessUnit& frame : reading.finished) {
    copy_bytes(ByteView{frame.bytes}.first(track.header.size()), track.header);
    track.next_pts = frame.pts + frame.duration;
  }
  track.counter = (packet.counter() + track.added + 1) % 16;
  out.insert(out.end(), packet.bytes().begin(), packet.bytes().end());
  ts_set_cc(&out[out.size() - kTsPacketBytes], (packet.counter() + track.added) % 16);
}

void SilenceFiller::fill(int pid, std::int64_t until, Bytes& out) {
  Track& track = tracks_[pid];
  std::int64_t& pts = *track.next_pts;
  if (ticks_between(pts, until) > kLongestFill) return;
  const Bytes frame = silent_frame(track.header);
  const std::int64_t length = read_adts_header(frame).ticks();
  for (; 2 * ticks_between(pts, until) >= length; pts += length) {
    track.added = (track.added + 1) % 16;
    track.filling = true;
    append_pes(out, pid, track.counter, {PesPacket::kAudioStream, {{{pts, pts}}}, frame});
  }
}

}  // namespace mixcast
