#include "origin/ingest/ts_muxer.h"

#include <boost/crc.hpp>
#include <utility>

#include "media/frame_index.h"
#include "origin/ingest/rtmp_chunks.h"

namespace mixcast::ingest {
namespace {

constexpr std::size_t kPayloadBytes = kTsPacketBytes - 4;
constexpr std::uint8_t kH264 = 0x1b;
constexpr std::uint8_t kVideoStream = 0xe0;
constexpr std::uint8_t kSoundStream = 0xc0;
constexpr std::uint8_t kRandomAccess = 0x40;
constexpr std::uint8_t kHasPcr = 0x10;

std::uint64_t ticks(std::int64_t ms) { return ms * (kTsTicksPerSecond / 1000) & 0x1'ffff'ffff; }

// 33 bits, in three parts that each end in a marker bit.
void append_stamp(Bytes& out, std::uint64_t prefix, std::int64_t ms) {
  const std::uint64_t at = ticks(ms);
  append_big_endian(
      out, prefix << 36 | (at >> 30) << 33 | (at >> 15 & 0x7fff) << 17 | (at & 0x7fff) << 1 | 0x1'0001'0001,
      5);
}

Bytes pes_packet(std::uint8_t stream, std::int64_t pts_ms, std::int64_t dts_ms, ByteView frame) {
  const bool reordered = dts_ms != pts_ms;
  const std::uint8_t stamp_bytes = reordered ? 10 : 5;
  const std::size_t length = 3 + stamp_bytes + frame.size();
  Bytes pes{0, 0, 1, stream};
  append_big_endian(pes, length <= UINT16_MAX ? length : 0, 2);
  append_big_endian(pes, (reordered ? 0x84c000 : 0x848000) | stamp_bytes, 3);
  append_stamp(pes, reordered ? 3 : 2, pts_ms);
  if (reordered) append_stamp(pes, 1, dts_ms);
  pes.insert(pes.end(), frame.begin(), frame.end());
  return pes;
}

// Without its CRC. `id` is the stream's in the PAT, and the program's in the PMT.
Bytes section_of(std::uint8_t table, std::uint16_t id, int version, const Bytes& rows) {
  Bytes section{table};
  append_big_endian(section, 0xb000 | (5 + rows.size() + 4), 2);
  append_big_endian(section, id, 2);
  append_big_endian(section, 0xc1'0000 | version % 32 << 17, 3);
  section.insert(section.end(), rows.begin(), rows.end());
  return section;
}

void append_pid(Bytes& rows, int pid) { append_big_endian(rows, 0xe000 | pid, 2); }

void append_pid_without_descriptors(Bytes& rows, int pid) {
  append_pid(rows, pid);
  append_big_endian(rows, 0xf000, 2);
}

}  // namespace

void TsMuxer::declare(SoundCodec codec) {
  if (std::exchange(sound_codec_, codec) == codec) return;
  if (!std::exchange(tables_due_, true)) ++pmt_version_;
}

void TsMuxer::add_picture(const Picture& picture) {
  if (picture.keyframe || tables_due_) add_tables();
  Bytes adaptation{static_cast<std::uint8_t>(kHasPcr | (picture.keyframe ? kRandomAccess : 0))};
  append_big_endian(adaptation, ticks(picture.dts_ms) << 15 | 0x7e00, 6);
  add_unit(video_, pes_packet(kVideoStream, picture.pts_ms, picture.dts_ms, picture.access_unit), adaptation);
}

void TsMuxer::add_sound(std::int64_t pts_ms, ByteView frame) {
  if (tables_due_) add_tables();
  add_unit(sound_, pes_packet(kSoundStream, pts_ms, pts_ms, frame));
}

Bytes TsMuxer::take() { return std::exchange(out_, {}); }

void TsMuxer::add_tables() {
  Bytes programs{0, 1};
  append_pid(programs, pmt_.number);
  add_section(pat_, section_of(0, kRemuxedStreamId, 0, programs));

  Bytes tracks;
  append_pid_without_descriptors(tracks, video_.number);  // It carries the clock.
  tracks.push_back(kH264);
  append_pid_without_descriptors(tracks, video_.number);
  if (sound_codec_) {
    tracks.push_back(static_cast<std::uint8_t>(*sound_codec_));
    append_pid_without_descriptors(tracks, sound_.number);
  }
  add_section(pmt_, section_of(2, 1, pmt_version_, tracks));
  tables_due_ = false;
}

void TsMuxer::add_section(Pid& pid, Bytes section) {
  boost::crc_optimal<32, 0x04c11db7, 0xffffffff> crc;
  crc.process_bytes(section.data(), section.size());
  append_big_endian(section, crc.checksum(), 4);
  section.insert(section.begin(), 0);  // It begins at once.
  section.resize(kPayloadBytes, 0xff);
  add_unit(pid, section);
}

void TsMuxer::add_unit(Pid& pid, ByteView unit, Bytes adaptation) {
  for (bool first = true; !unit.empty(); first = false) {
    const std::size_t size =
        std::min(unit.size(), kPayloadBytes - (adaptation.empty() ? 0 : 1 + adaptation.size()));
    const bool adapted = size < kPayloadBytes;
    out_.push_back(kTsSyncByte);
    append_big_endian(out_, (first ? 0x4000 : 0) | pid.number, 2);
    out_.push_back((adapted ? 0x30 : 0x10) | pid.continuity);
    pid.continuity = (pid.continuity + 1) % 16;
    if (adapted) {  // The adaptation field also takes up what the payload leaves.
      if (adaptation.empty()) adaptation.push_back(0);
      adaptation.resize(kPayloadBytes - size - 1, 0xff);
      out_.push_back(static_cast<std::uint8_t>(adaptation.size()));
      out_.insert(out_.end(), adaptation.begin(), adaptation.end());
      adaptation.clear();
    }
    out_.insert(out_.end(), unit.data(), unit.data() + size);
    unit = unit.subspan(size);
  }
}

}  // namespace mixcast::ingest
