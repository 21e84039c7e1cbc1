#include "media/program.h"

#include <bitstream/mpeg/psi/pat.h>
#include <bitstream/mpeg/psi/pmt.h>

#include <algorithm>

namespace mixcast {
namespace {

constexpr int kPrivateType = 0x06;
constexpr int kRegistrationDescriptor = 0x05;
constexpr int kLanguageDescriptor = 0x0a;

using enum ElementaryStream::Syntax;

struct Codec {
  int code;  // A stream type, or for a private stream the tag of a descriptor that it has.
  ElementaryStream::Kind kind;
  std::string_view name;
  ElementaryStream::Syntax syntax = kPes;
};
using enum ElementaryStream::Kind;
constexpr Codec kByType[] = {{0x01, kVideo, "MPEG-1"},
                             {0x02, kVideo, "MPEG-2"},
                             {0x10, kVideo, "MPEG-4 part 2"},
                             {0x1b, kVideo, "H.264", kH264},
                             {0x24, kVideo, "HEVC", kHevc},
                             {0x33, kVideo, "VVC"},
                             {0x42, kVideo, "AVS"},
                             {0xd1, kVideo, "Dirac"},
                             {0xea, kVideo, "VC-1"},
                             {0x03, kAudio, "MPEG audio"},
                             {0x04, kAudio, "MPEG audio"},
                             {0x0f, kAudio, "AAC", kAdts},
                             {0x11, kAudio, "AAC in LATM"},
                             {0x81, kAudio, "AC-3"},
                             {0x82, kAudio, "DTS"},
                             {0x87, kAudio, "E-AC-3"},
                             {0x05, kOther, "private sections", kSections},
                             {0x15, kOther, "timed metadata"},
                             {0x86, kOther, "SCTE-35", kSections}};
constexpr Codec kByDescriptor[] = {{0x6a, kAudio, "AC-3"},
                                   {0x7a, kAudio, "E-AC-3"},
                                   {0x7b, kAudio, "DTS"},
                                   {0x56, kOther, "teletext"},
                                   {0x59, kOther, "DVB subtitles"}};
constexpr Codec kByRegistration{0, kAudio, "Opus", kOpus};

ByteView after(ByteView bytes, std::size_t count) { return bytes.subspan(std::min(count, bytes.size())); }

// What lies between a section's header and its CRC.
ByteView body_of(ByteView section, std::size_t header) {
  return after(section.first(section.size() - PSI_CRC_SIZE), header);
}

std::vector<ElementaryStream> streams_in(ByteView pmt) {
  std::vector<ElementaryStream> streams;
  for (ByteView rest = body_of(pmt, PMT_HEADER_SIZE + pmt_get_desclength(pmt.data()));
       rest.size() >= PMT_ES_SIZE;) {
    const ByteView entry =
        rest.first(std::min<std::size_t>(PMT_ES_SIZE + pmtn_get_desclength(rest.data()), rest.size()));
    streams.push_back({pmtn_get_pid(entry.data()),
                       pmtn_get_streamtype(entry.data()),
                       {entry.begin() + PMT_ES_SIZE, entry.end()}});
    rest = rest.subspan(entry.size());
  }
  return streams;
}

const Codec* find(std::span<const Codec> codecs, int code) {
  const auto found = std::ranges::find(codecs, code, &Codec::code);
  return found == codecs.end() ? nullptr : &*found;
}

const Codec* codec_of(const ElementaryStream& stream) {
  if (stream.type != kPrivateType) return find(kByType, stream.type);
  for (ByteView rest = stream.descriptors; rest.size() >= 2; rest = after(rest, 2 + rest[1])) {
    if (const Codec* codec = find(kByDescriptor, rest[0])) return codec;
    if (rest[0] == kRegistrationDescriptor && rest.size() >= 6 &&
        std::ranges::equal(rest.subspan(2, 4), kByRegistration.name))
      return &kByRegistration;
  }
  return nullptr;
}

}  // namespace

ElementaryStream::Kind ElementaryStream::kind() const {
  const Codec* codec = codec_of(*this);
  return codec != nullptr ? codec->kind : kOther;
}

std::string ElementaryStream::codec() const {
  const Codec* codec = codec_of(*this);
  return codec != nullptr ? std::string{codec->name} : fmt::format("stream type {:#04x}", type);
}

ElementaryStream::Syntax ElementaryStream::syntax() const {
  const Codec* codec = codec_of(*this);
  return codec != nullptr ? codec->syntax : kPes;
}

bool ElementaryStream::is_known() const { return codec_of(*this) != nullptr; }

std::string ElementaryStream::language() const {
  const auto is_letter = [](int byte) { return (byte | 0x20) >= 'a' && (byte | 0x20) <= 'z'; };
  for (ByteView rest = descriptors; rest.size() >= 5; rest = after(rest, 2 + rest[1])) {
    const ByteView code = rest.subspan(2, 3);
    if (rest[0] == kLanguageDescriptor && std::ranges::all_of(code, is_letter))
      return {code.begin(), code.end()};
  }
  return {};
}

const ElementaryStream* ProgramMap::first(ElementaryStream::Kind kind) const {
  const auto found = std::ranges::find(streams, kind, &ElementaryStream::kind);
  return found == streams.end() ? nullptr : &*found;
}

bool ProgramTables::observe(const TsPacket& packet) {
  if (!is_table(packet)) return false;
  const bool is_pat = packet.pid() == kPatPid;
  const std::size_t least = (is_pat ? PAT_HEADER_SIZE : PMT_HEADER_SIZE) + PSI_CRC_SIZE;
  bool changed = false;
  for (const auto& [section, first_packet] : readers_[packet.pid()].add(packet)) {
    if (section.size() < least || psi_get_tableid(section.data()) != (is_pat ? PAT_TABLE_ID : PMT_TABLE_ID))
      continue;
    if (!psi_check_crc(section.data())) {
      ++crc_errors_;
    } else if (psi_get_current(section.data())) {
      changed |= is_pat ? read_pat(section) : read_pmt(packet.pid(), section);
    }
  }
  return changed;
}

const ProgramMap& ProgramTables::main() const {
  static const ProgramMap kNone;
  const auto found =
      std::ranges::find_if(programs_, [](const ProgramMap& each) { return each.first(kVideo); });
  if (found != programs_.end()) return *found;
  return programs_.empty() ? kNone : programs_.front();
}

std::vector<ElementaryStream> ProgramTables::videos() const {
  std::vector<ElementaryStream> videos;
  for (const ProgramMap& program : programs_) {
    for (const ElementaryStream& stream : program.streams) {
      if (stream.kind() == ElementaryStream::Kind::kVideo &&
          std::ranges::count(videos, stream.pid, &ElementaryStream::pid) == 0)
        videos.push_back(stream);
    }
  }
  return videos;
}

const ElementaryStream* ProgramTables::find(int pid) const {
  for (const ProgramMap& program : programs_) {
    const auto found = std::ranges::find(program.streams, pid, &ElementaryStream::pid);
    if (found != program.streams.end()) return &*found;
  }
  return nullptr;
}

bool ProgramTables::is_table(const TsPacket& packet) const {
  return packet.pid() == kPatPid || std::ranges::count(programs_, packet.pid(), &ProgramMap::pmt_pid) > 0;
}

std::optional<int> ProgramTables::transport_stream_id() const {
  if (pat_.empty()) return std::nullopt;
  return psi_get_tableidext(pat_.begin()->second.data());
}

bool ProgramTables::complete() const {
  return !programs_.empty() &&
         std::ranges::none_of(programs_, [](const ProgramMap& each) { return each.section.empty(); });
}

bool ProgramTables::read_pat(const Bytes& section) {
  if (std::exchange(pat_[psi_get_section(section.data())], section) == section) return false;
  pat_.erase(pat_.upper_bound(psi_get_lastsection(section.data())), pat_.end());
  const std::vector<ProgramMap> before = std::exchange(programs_, {});
  const auto name = [](const ProgramMap& program) { return std::pair{program.number, program.pmt_pid}; };
  for (const auto& [number, each] : pat_) {
    for (ByteView rest = body_of(each, PAT_HEADER_SIZE); rest.size() >= PAT_PROGRAM_SIZE;
         rest = rest.subspan(PAT_PROGRAM_SIZE)) {
      const ProgramMap listed{.number = patn_get_program(rest.data()), .pmt_pid = patn_get_pid(rest.data())};
      if (listed.number == 0) continue;  // That is the network's own table.
      const auto known = std::ranges::find(before, name(listed), name);
      programs_.push_back(known == before.end() ? listed : *known);
    }
  }
  return !std::ranges::equal(before, programs_, {}, name, name);
}

bool ProgramTables::read_pmt(int pid, const Bytes& section) {
  const auto program = std::ranges::find(programs_, psi_get_tableidext(section.data()), &ProgramMap::number);
  if (program == programs_.end() || program->pmt_pid != pid || program->section == section) return false;
  program->section = section;
  program->pcr_pid = pmt_get_pcrpid(section.data());
  const std::vector<ElementaryStream> before = std::exchange(program->streams, streams_in(section));
  return before != program->streams;
}

}  // namespace mixcast
