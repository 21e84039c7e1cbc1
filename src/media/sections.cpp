#include "media/sections.h"

#include <bitstream/mpeg/psi/psi.h>

namespace mixcast {
namespace {

constexpr std::uint8_t kStuffing = 0xff;

}  // namespace

std::vector<Section> SectionReader::add(const TsPacket& packet, PacketIndex index) {
  std::vector<Section> finished;
  const ByteView payload = packet.payload();
  if (payload.empty()) return finished;
  // Some muxers never advance a table's counter, so a repeat counts unless it would spoil a section.
  if (repeats_.is_repeat(packet) && open_) return finished;
  if (!packet.starts_unit()) {
    fill(payload, finished);
    return finished;
  }
  const std::size_t pointer = std::min<std::size_t>(payload[0], payload.size() - 1);
  fill(payload.subspan(1, pointer), finished);
  open_.reset();
  for (ByteView rest = payload.subspan(1 + pointer); !rest.empty() && rest[0] != kStuffing;) {
    open_ = Section{.first_packet = index};
    rest = fill(rest, finished);
  }
  return finished;
}

ByteView SectionReader::fill(ByteView bytes, std::vector<Section>& finished) {
  const auto lacking = [](const Bytes& section) {
    return PSI_HEADER_SIZE + (section.size() < PSI_HEADER_SIZE ? 0 : psi_get_length(section.data())) -
           section.size();
  };
  while (open_ && !bytes.empty()) {
    const ByteView part = bytes.first(std::min(bytes.size(), lacking(open_->bytes)));
    open_->bytes.insert(open_->bytes.end(), part.begin(), part.end());
    bytes = bytes.subspan(part.size());
    if (lacking(open_->bytes) == 0) finished.push_back(*std::exchange(open_, std::nullopt));
  }
  return bytes;
}

Bytes section_packets(int pid, ByteView section, int& counter) {
  Bytes packets;
  for (bool first = true; !section.empty(); first = false) {
    std::array<std::uint8_t, kTsPacketBytes> packet{};
    ts_init(packet.data());
    ts_set_pid(packet.data(), pid);
    ts_set_payload(packet.data());
    ts_set_cc(packet.data(), counter & 15);
    counter = (counter + 1) & 15;
    if (first) ts_set_unitstart(packet.data());
    const ByteSpan room =
        ByteSpan{packet}.subspan(TS_HEADER_SIZE + (first ? 1 : 0));  // The pointer field is 0.
    const std::size_t size = std::min(room.size(), section.size());
    std::ranges::fill(room, kStuffing);
    copy_bytes(section.first(size), room);
    section = section.subspan(size);
    packets.insert(packets.end(), packet.begin(), packet.end());
  }
  return packets;
}

}  // namespace mixcast
