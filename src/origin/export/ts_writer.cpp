#include "origin/export/ts_writer.h"

#include <bitstream/mpeg/psi/psi.h>
#include <bitstream/mpeg/ts.h>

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

Bytes section_of(std::uint8_t table, ByteView body) {
  constexpr std::array<std::uint8_t, 5> kFirstVersion{0, 1, 0xc1, 0, 0};
  Bytes section{table};
  append_u16(section, 0xb000 | (kFirstVersion.size() + body.size() + PSI_CRC_SIZE));
  append(section, kFirstVersion);
  append(section, body);
  section.resize(section.size() + PSI_CRC_SIZE);
  psi_set_crc(section.data());
  return section;
}

}  // namespace

TsWriter::TsWriter(const Splitter& survey, std::optional<int> only) : survey_(survey) {
  Bytes programs{0, 1};
  append_u16(programs, 0xe000 | kPmtPid);
  pat_ = section_of(0, programs);

  Bytes map;
  append_pid_and_descriptors(map, kClockPid, only ? ByteView{} : survey.program_descriptors());
  for (int index = 0; index < std::ssize(survey.tracks()); ++index) {
    if (only ? index != only : survey.is_lower_rung(index)) continue;
    const ElementaryStream& stream = survey.tracks()[index].stream;
    map.push_back(static_cast<std::uint8_t>(stream.type));
    append_pid_and_descriptors(map, kFirstTrackPid + index, stream.descriptors);
  }
  pmt_ = section_of(2, map);
}

Bytes TsWriter::pack(const Splitter::Unit& unit) {
  const Splitter::Track& track = survey_.tracks()[unit.track];
  const int pid = kFirstTrackPid + unit.track;
  const std::int64_t shift = unit.shift + kBufferTime;
  Bytes out;
  if (counters_.empty() || (track.is_picture() && unit.keyframe)) add_tables(out);
  if (track.is_picture()) add_clock(out, unit.dts + unit.shift);
  if (track.stream.syntax() == ElementaryStream::Syntax::kSections) {
    Bytes section = unit.bytes;
    shift_cue(section, shift);
    append(out, section_packets(pid, section, counters_[pid]));
    return out;
  }
  PesPacket pes{track.pes_stream, {.flagged = unit.keyframe}, unit.bytes};
  if (unit.stamped || track.stream.kind() == ElementaryStream::Kind::kAudio)
    pes.label.stamps = {unit.pts + shift, unit.dts + shift};
  append_pes(out, pid, counters_[pid], pes);
  return out;
}

void TsWriter::add_tables(Bytes& out) {
  append(out, section_packets(kPatPid, pat_, counters_[kPatPid]));
  append(out, section_packets(kPmtPid, pmt_, counters_[kPmtPid]));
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
