#include "origin/ingest/ts_muxer.h"

#include <boost/crc.hpp>
#include <utility>

#include "media/frame_index.h"
#include "origin/ingest/rtmp_chunks.h"

namespace mixcast::ingest {
namespace {

constexpr std::size_t kPayloadBytes = kTsPacketBytes - 4;
constexpr std::uint8_t kVideoStream = 0xe0;
constexpr std::uint8_t kSoundStream = 0xc0;
constexpr std::uint8_t kRandomAccess = 0x40;
constexpr std::uint8_t kHasPcr = 0x10;

int pmt_pid(int track) { return 0x1000 + track; }
int video_pid(int track) { return track == 0 ? 0x100 : 0x200 + track; }
int audio_pid(int track) { return 0x101 + track; }

std::uint64_t ticks(std::int64_t ms) { return ms * (kTsTicksPerSecond / 1000) & 0x1'ffff'ffff; }

// 33 bits, in three parts that each end in a marker bit.
void append_stamp(Bytes& out, std::uint64_t prefix, std::int64_t ms) {
  const std::uint64_t at = ticks(ms);
  append_big_endian(
      out, prefix << 36 | (at >> 30) << 33 | (at >> 15 & 0x7fff) << 17 | (at & 0x7fff) << 1 | 0x1'0001'0001,
      5);
}

// `stamps` has none, a PTS, or a PTS and a DTS.
Bytes pes_packet(std::uint8_t stream, const Bytes& stamps, ByteView frame) {
  const std::size_t length = 3 + stamps.size() + frame.size();
  const std::uint64_t flags = stamps.size() > 5 ? 0x84c000 : 0x848000;
  Bytes pes{0, 0, 1, stream};
  append_big_endian(pes, length <= UINT16_MAX ? length : 0, 2);
  append_big_endian(pes, stamps.empty() ? 0x800000 : flags | stamps.size(), 3);
  pes.insert(pes.end(), stamps.begin(), stamps.end());
  pes.insert(pes.end(), frame.begin(), frame.end());
  return pes;
}

Bytes stamps_of(std::int64_t pts_ms, std::int64_t dts_ms) {
  Bytes stamps;
  append_stamp(stamps, dts_ms != pts_ms ? 3 : 2, pts_ms);
  if (dts_ms != pts_ms) append_stamp(stamps, 1, dts_ms);
  return stamps;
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

bool TsMuxer::declare(std::uint8_t track, Codec codec) {
  const bool is_video = codec == Codec::kH264 || codec == Codec::kHevc;
  Tracks& tracks = is_video ? video_ : audio_;
  if (!tracks.contains(track)) {
    if (tracks.size() == kMaxTracks) return false;
    // Until there is video, the tables name its track 0.
    if (is_video && began_ && (track != 0 || !video_.empty())) ++pat_version_;
  }
  if (std::exchange(tracks[track], codec) != codec && !std::exchange(tables_due_, true)) ++pmt_version_;
  return true;
}

void TsMuxer::add_picture(std::uint8_t track, const Picture& picture) {
  if (tables_due_ || (picture.keyframe && track == video_.begin()->first)) add_tables();
  Bytes adaptation{static_cast<std::uint8_t>(kHasPcr | (picture.keyframe ? kRandomAccess : 0))};
  append_big_endian(adaptation, ticks(picture.dts_ms) << 15 | 0x7e00, 6);
  add_unit(video_pid(track),
           pes_packet(kVideoStream, stamps_of(picture.pts_ms, picture.dts_ms), picture.access_unit),
           adaptation);
}

void TsMuxer::continue_picture(std::uint8_t track, ByteView nal_units) {
  add_unit(video_pid(track), pes_packet(kVideoStream, {}, nal_units));
}

void TsMuxer::add_sound(std::uint8_t track, std::int64_t pts_ms, ByteView frame) {
  if (tables_due_) add_tables();
  add_unit(audio_pid(track), pes_packet(kSoundStream, stamps_of(pts_ms, pts_ms), frame));
}

Bytes TsMuxer::take() { return std::exchange(out_, {}); }

void TsMuxer::add_tables() {
  const Tracks video = video_.empty() ? Tracks{{0, Codec::kH264}} : video_;
  Bytes programs;
  for (const auto& [track, codec] : video) {
    append_big_endian(programs, 1 + track, 2);
    append_pid(programs, pmt_pid(track));
  }
  add_section(kPatPid, section_of(0, kRemuxedStreamId, pat_version_, programs));

  for (const auto& [track, codec] : video) {
    Bytes rows;
    append_pid_without_descriptors(rows, video_pid(track));  // It carries the clock.
    rows.push_back(static_cast<std::uint8_t>(codec));
    append_pid_without_descriptors(rows, video_pid(track));
    for (const auto& [audio_track, audio_codec] : audio_) {
      rows.push_back(static_cast<std::uint8_t>(audio_codec));
      append_pid_without_descriptors(rows, audio_pid(audio_track));
    }
    add_section(pmt_pid(track), section_of(2, 1 + track, pmt_version_, rows));
  }
  began_ = true;
  tables_due_ = false;
}

void TsMuxer::add_section(int pid, Bytes section) {
  boost::crc_optimal<32, 0x04c11db7, 0xffffffff> crc;
  crc.process_bytes(section.data(), section.size());
  append_big_endian(section, crc.checksum(), 4);
  section.insert(section.begin(), 0);  // It begins at once.
  section.resize(kPayloadBytes, 0xff);
  add_unit(pid, section);
}

void TsMuxer::add_unit(int pid, ByteView unit, const Bytes& adaptation) {
  int& counter = counters_[pid];
  for (bool first = true; !unit.empty(); first = false, counter = (counter + 1) % 16)
    unit = append_ts_packet(out_, pid, counter, first, first ? ByteView{adaptation} : ByteView{}, unit);
}

ByteView append_ts_packet(Bytes& out, int pid, int counter, bool starts_unit, ByteView adaptation,
                          ByteView payload) {
  const std::size_t size =
      std::min(payload.size(), kPayloadBytes - (adaptation.empty() ? 0 : 1 + adaptation.size()));
  const bool adapted = size < kPayloadBytes;
  out.push_back(kTsSyncByte);
  append_big_endian(out, (starts_unit ? 0x4000 : 0) | pid, 2);
  out.push_back((adapted ? 0x30 : 0x10) | (counter & 15));
  if (adapted) {  // The adaptation field also takes up what the payload leaves.
    Bytes field = adaptation.empty() ? Bytes{0} : Bytes{adaptation.begin(), adaptation.end()};
    field.resize(kPayloadBytes - size - 1, 0xff);
    out.push_back(static_cast<std::uint8_t>(field.size()));
    out.insert(out.end(), field.begin(), field.end());
  }
  out.insert(out.end(), payload.data(), payload.data() + size);
  return payload.subspan(size);
}

}  // namespace mixcast::ingest
