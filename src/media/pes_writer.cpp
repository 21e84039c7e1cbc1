#include "media/pes_writer.h"

#include <bitstream/mpeg/pes.h>
#include <bitstream/mpeg/ts.h>

#include <array>

namespace mixcast {
namespace {

constexpr std::size_t kPayloadBytes = kTsPacketBytes - TS_HEADER_SIZE;
constexpr std::size_t kFlagsBytes = 2;  // An adaptation field with its length and flags.

Bytes bytes_of(const PesPacket& pes) {
  Bytes bytes(PES_HEADER_SIZE_PTSDTS);
  pes_init(bytes.data());
  pes_set_streamid(bytes.data(), pes.stream);
  pes_set_headerlength(bytes.data(), 0);
  if (const auto& stamps = pes.label.stamps) {
    pes_set_pts(bytes.data(), stamps->pts);
    if (stamps->dts != stamps->pts) pes_set_dts(bytes.data(), stamps->dts);
  }
  bytes.resize(PES_HEADER_SIZE_NOPTS + pes_get_headerlength(bytes.data()));
  bytes.insert(bytes.end(), pes.payload.begin(), pes.payload.end());
  const std::size_t length = bytes.size() - PES_HEADER_SIZE;
  pes_set_length(bytes.data(), length <= UINT16_MAX ? length : 0);
  return bytes;
}

}  // namespace

void append_pes(Bytes& out, int pid, int& counter, const PesPacket& pes) {
  const Bytes bytes = bytes_of(pes);
  for (ByteView rest = bytes; !rest.empty(); counter = (counter + 1) & 15) {
    const bool first = rest.size() == bytes.size();
    const bool flagged = first && pes.label.flagged;
    const std::size_t size = std::min(rest.size(), kPayloadBytes - (flagged ? kFlagsBytes : 0));
    std::array<std::uint8_t, kTsPacketBytes> packet{};
    ts_init(packet.data());
    ts_set_pid(packet.data(), pid);
    ts_set_payload(packet.data());
    ts_set_cc(packet.data(), counter);
    if (first) ts_set_unitstart(packet.data());
    if (size < kPayloadBytes) ts_set_adaptation(packet.data(), kPayloadBytes - size - 1);
    if (flagged) tsaf_set_randomaccess(packet.data());
    copy_bytes(rest.first(size), ByteSpan{packet}.last(size));
    out.insert(out.end(), packet.begin(), packet.end());
    rest = rest.subspan(size);
  }
}

}  // namespace mixcast
