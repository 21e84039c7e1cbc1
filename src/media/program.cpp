#include "media/program.h"

#include <algorithm>

namespace mixcast {
namespace {

constexpr int kPatTable = 0;
constexpr int kPmtTable = 2;
constexpr int kPrivateType = 0x06;
constexpr int kRegistrationDescriptor = 0x05;

struct Codec {
  int code;  // A stream type, or for a private stream the tag of a descriptor that it has.
  ElementaryStream::Kind kind;
  std::string_view name;
};
using enum ElementaryStream::Kind;
constexpr Codec kByType[] = {
    {0x01, kVideo, "MPEG-1"},      {0x02, kVideo, "MPEG-2"},     {0x10, kVideo, "MPEG-4 part 2"},
    {0x1b, kVideo, "H.264"},       {0x24, kVideo, "HEVC"},       {0x33, kVideo, "VVC"},
    {0x42, kVideo, "AVS"},         {0xd1, kVideo, "Dirac"},      {0xea, kVideo, "VC-1"},
    {0x03, kAudio, "MPEG audio"},  {0x04, kAudio, "MPEG audio"}, {0x0f, kAudio, "AAC"},
    {0x11, kAudio, "AAC in LATM"}, {0x81, kAudio, "AC-3"},       {0x87, kAudio, "E-AC-3"}};
constexpr Codec kByDescriptor[] = {{0x6a, kAudio, "AC-3"}, {0x7a, kAudio, "E-AC-3"}};
constexpr Codec kOpus{0, kAudio, "Opus"};

int pid_at(ByteView bytes, std::size_t at) { return (bytes[at] & 0x1f) << 8 | bytes[at + 1]; }
std::size_t length_at(ByteView bytes, std::size_t at) { return (bytes[at] & 0x0f) << 8 | bytes[at + 1]; }
ByteView after(ByteView bytes, std::size_t count) { return bytes.subspan(std::min(count, bytes.size())); }

// What lies between a section's header and its CRC, as far as this packet holds it.
ByteView section_body(const TsPacket& packet, int table) {
  constexpr std::size_t kHeader = 8;
  constexpr std::size_t kCountedOverhead = 9;
  const ByteView payload = packet.payload();
  if (!packet.starts_unit() || payload.empty()) return {};
  const ByteView section = after(payload, 1 + payload[0]);
  if (section.size() < kHeader || section[0] != table || length_at(section, 1) < kCountedOverhead) return {};
  return section.subspan(kHeader,
                         std::min(section.size() - kHeader, length_at(section, 1) - kCountedOverhead));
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
        std::ranges::equal(rest.subspan(2, 4), kOpus.name))
      return &kOpus;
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

void Program::observe(const TsPacket& packet) {
  if (packet.pid() == kPatPid) {
    read_pat(section_body(packet, kPatTable));
  } else if (packet.pid() == pmt_pid_) {
    read_pmt(section_body(packet, kPmtTable));
  }
}

const ElementaryStream* Program::first(ElementaryStream::Kind kind) const {
  const auto found = std::ranges::find(streams_, kind, &ElementaryStream::kind);
  return found == streams_.end() ? nullptr : &*found;
}

void Program::read_pat(ByteView entries) {
  for (; entries.size() >= 4; entries = entries.subspan(4)) {
    if (entries[0] == 0 && entries[1] == 0) continue;  // Program 0 is the network's own table.
    pmt_pid_ = pid_at(entries, 2);
    return;
  }
}

void Program::read_pmt(ByteView body) {
  if (body.size() < 4) return;
  streams_.clear();
  for (ByteView rest = after(body, 4 + length_at(body, 2)); rest.size() >= 5;
       rest = after(rest, 5 + length_at(rest, 3))) {
    const ByteView descriptors = rest.subspan(5, std::min(length_at(rest, 3), rest.size() - 5));
    streams_.push_back({pid_at(rest, 1), rest[0], {descriptors.begin(), descriptors.end()}});
  }
}

}  // namespace mixcast
