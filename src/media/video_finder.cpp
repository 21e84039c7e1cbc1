#include "media/video_finder.h"

#include <algorithm>
#include <array>

namespace mixcast {
namespace {

constexpr int kPatTable = 0;
constexpr int kPmtTable = 2;

// MPEG-1, MPEG-2, MPEG-4 part 2, H.264, H.265, H.266, AVS, Dirac and VC-1.
constexpr std::array kVideoStreamTypes = {0x01, 0x02, 0x10, 0x1b, 0x24, 0x33, 0x42, 0xd1, 0xea};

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

bool is_sound(const TsPacket& packet) {
  const int stream = packet.pes_stream().value_or(0);
  return (stream & 0xe0) == 0xc0 || stream == 0xbd;
}

}  // namespace

void VideoFinder::observe(const TsPacket& packet) {
  if (packet.pid() == kPatPid) {
    read_pat(section_body(packet, kPatTable));
  } else if (packet.pid() == pmt_pid_) {
    read_pmt(section_body(packet, kPmtTable));
  } else if (!video_pid_ && packet.random_access() && !is_sound(packet)) {
    video_pid_ = packet.pid();
  }
}

void VideoFinder::read_pat(ByteView entries) {
  for (; entries.size() >= 4; entries = entries.subspan(4)) {
    if (entries[0] == 0 && entries[1] == 0) continue;  // Program 0 is the network's own table.
    pmt_pid_ = pid_at(entries, 2);
    return;
  }
}

void VideoFinder::read_pmt(ByteView body) {
  if (body.size() < 4) return;
  for (ByteView rest = after(body, 4 + length_at(body, 2)); rest.size() >= 5;
       rest = after(rest, 5 + length_at(rest, 3))) {
    if (std::ranges::count(kVideoStreamTypes, rest[0]) == 0) continue;
    video_pid_ = pid_at(rest, 1);
    return;
  }
}

}  // namespace mixcast
