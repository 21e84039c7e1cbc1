#include "origin/export/ts_writer.h"

#include <bitstream/mpeg/psi/psi.h>
#include <bitstream/mpeg/ts.h>

#include <numeric>

#include "media/opus_layout.h"
#include "media/pes_writer.h"
#include "media/restamp.h"

namespace mixcast {
namespace {

constexpr int kFirstTrackPid = 0x100;
constexpr int kPmtPid = 0x1000;
constexpr int kClockPid = 0x1001;
// DVB's limit, which is under MPEG's 100 ms.
constexpr std::int64_t kClockInterval = kTsTicksPerSecond / 25;
constexpr int kClocksPerTable = 5;
// Timestamps lie this far ahead of the pictures' clock, since a muxer may write audio after its picture.
constexpr std::int64_t kBufferTime = kTsTicksPerSecond * 8 / 10;

void append(Bytes& to, ByteView bytes) { to.insert(to.end(), bytes.begin(), bytes.end()); }

void append_u16(Bytes& to, std::size_t value) {
  append(to, std::array{static_cast<std::uint8_t>(value >> 8), static_cast<std::uint8_t>(value)});
}

void append_pid_and_descriptors(Bytes& to, int pid, ByteView descriptors) {
  append_u16(to, 0xe000 | pid);
  append_u16(to, 0xf000 | descriptors.size());
  append(to, descriptors);
}

Bytes section_of(std::uint8_t table, int version, ByteView body) {
  const std::array<std::uint8_t, 5> head{0, 1, static_cast<std::uint8_t>(0xc1 | version % 32 << 1), 0, 0};
  Bytes section{table};
  append_u16(section, 0xb000 | (head.size() + body.size() + PSI_CRC_SIZE));
  append(section, head);
  append(section, body);
  section.resize(section.size() + PSI_CRC_SIZE);
  psi_set_crc(section.data());
  return section;
}

std::vector<std::size_t> all_tracks(const Remux& remux) {
  std::vector<std::size_t> tracks(remux.tracks().size());
  std::iota(tracks.begin(), tracks.end(), 0);
  return tracks;
}

}  // namespace

TsWriter::TsWriter(const Remux& remux, std::vector<std::size_t> tracks)
    : remux_(remux), tracks_(std::move(tracks)) {
  for (const std::size_t track : tracks_) streams_.push_back(remux.tracks()[track].stream);
}

TsWriter::TsWriter(const Remux& remux) : TsWriter(remux, all_tracks(remux)) {}

void TsWriter::announce(const Remux::Unit& unit) {
  ElementaryStream& listed = streams_[std::ranges::find(tracks_, unit.track) - tracks_.begin()];
  const bool keeps_codec =
      !remux_.tracks()[unit.track].codec_change || unit.stream().codec() == listed.codec();
  if (keeps_codec && opus_layout(unit.stream()) == opus_layout(listed)) return;
  listed = unit.stream();
  ++version_;
  tables_are_due_ = true;
}

Bytes TsWriter::pack(const Remux::Unit& unit) {
  const auto place = static_cast<int>(std::ranges::find(tracks_, unit.track) - tracks_.begin());
  if (place == std::ssize(tracks_)) return {};
  const Remux::Track& track = remux_.tracks()[unit.track];
  const int pid = kFirstTrackPid + place;
  const std::int64_t shift = unit.shift + kBufferTime;
  announce(unit);
  Bytes out;
  if (std::exchange(tables_are_due_, false) || (place == 0 && unit.keyframe)) add_tables(out);
  if (place == 0) add_clock(out, unit.dts + unit.shift);
  if (track.stream.syntax() == ElementaryStream::Syntax::kSections) {
    Bytes section = unit.bytes;
    shift_cue(section, shift);
    append(out, section_packets(pid, section, counters_[pid]));
    return out;
  }
  PesPacket pes{
      track.is_video() ? PesPacket::kVideoStream : track.pes_stream, {.flagged = unit.keyframe}, unit.bytes};
  if (unit.stamped || track.is_audio()) pes.label.stamps = {unit.pts + shift, unit.dts + shift};
  append_pes(out, pid, counters_[pid], pes);
  return out;
}

void TsWriter::add_tables(Bytes& out) {
  Bytes programs{0, 1};
  append_u16(programs, 0xe000 | kPmtPid);
  append(out, section_packets(kPatPid, section_of(0, 0, programs), counters_[kPatPid]));

  const bool has_data =
      std::ranges::count(streams_, ElementaryStream::Kind::kOther, &ElementaryStream::kind) > 0;
  Bytes map;
  append_pid_and_descriptors(map, kClockPid, has_data ? remux_.program_descriptors() : ByteView{});
  for (int pid = kFirstTrackPid; const ElementaryStream& stream : streams_) {
    map.push_back(static_cast<std::uint8_t>(stream.type));
    append_pid_and_descriptors(map, pid++, stream.descriptors);
  }
  append(out, section_packets(kPmtPid, section_of(2, version_, map), counters_[kPmtPid]));
}

void TsWriter::add_clock(Bytes& out, std::int64_t time) {
  for (clock_ = clock_.value_or(time - kClockInterval); *clock_ + kClockInterval <= time;) {
    *clock_ += kClockInterval;
    std::array<std::uint8_t, kTsPacketBytes> packet{};
    ts_init(packet.data());
    ts_set_pid(packet.data(), kClockPid);
    ts_set_adaptation(packet.data(), kTsPacketBytes - TS_HEADER_SIZE - 1);
    tsaf_set_pcr(packet.data(), *clock_);
    tsaf_set_pcrext(packet.data(), 0);
    append(out, packet);
    if (*clock_ / kClockInterval % kClocksPerTable == 0) add_tables(out);
  }
}

}  // namespace mixcast
