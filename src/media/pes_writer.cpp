#include "media/pes_writer.h"

#include <bitstream/mpeg/pes.h>
#include <bitstream/mpeg/ts.h>

#include <array>

namespace mixcast {
namespace {

constexpr std::size_t kPayloadBytes = kTsPacketBytes - TS_HEADER_SIZE;
constexpr std::size_t kFlagsAt = TS_HEADER_SIZE + 1;

Bytes bytes_of(const PesPacket& pes) {
  Bytes bytes(PES_HEADER_SIZE_PTSDTS);
  pes_init(bytes.data());
  pes_set_streamid(bytes.data(), pes.stream);
  pes_set_headerlength(bytes.data(), 0);
  if (const auto& stamps = pes.label.stamps) {
    pes_set_pts(bytes.data(), stamps->pts);
    if (stamps->dts != stamps->pts) pes_set_dts(bytes.data(), stamps->dts);
  }
  if (pes.aligned) pes_set_dataalignment(bytes.data());
  bytes.resize(PES_HEADER_SIZE_NOPTS + pes_get_headerlength(bytes.data()));
  bytes.insert(bytes.end(), pes.payload.begin(), pes.payload.end());
  const std::size_t length = bytes.size() - PES_HEADER_SIZE;
  pes_set_length(bytes.data(), length <= UINT16_MAX ? length : 0);
  return bytes;
}

Bytes adaptation_of(const PesPacket& pes) {
  if (!pes.label.flagged && !pes.pcr) return {};
  std::array<std::uint8_t, TS_HEADER_SIZE_PCR> header{};
  if (pes.label.flagged) tsaf_set_randomaccess(header.data());
  if (pes.pcr) tsaf_set_pcr(header.data(), *pes.pcr);
  return {header.begin() + kFlagsAt, header.begin() + (pes.pcr ? TS_HEADER_SIZE_PCR : TS_HEADER_SIZE_AF)};
}

}  // namespace

void append_pes(Bytes& out, int pid, int& counter, const PesPacket& pes) {
  const Bytes bytes = bytes_of(pes);
  for (ByteView rest = bytes; !rest.empty(); counter = (counter + 1) & 15) {
    const bool first = rest.size() == bytes.size();
    rest = append_ts_packet(out, pid, counter, first, first ? adaptation_of(pes) : Bytes{}, rest);
  }
}

ByteView append_ts_packet(Bytes& out, int pid, int counter, bool starts_unit, ByteView adaptation,
                          ByteView payload) {
  const std::size_t size =
      std::min(payload.size(), kPayloadBytes - (adaptation.empty() ? 0 : 1 + adaptation.size()));
  std::array<std::uint8_t, kTsPacketBytes> packet{};
  ts_init(packet.data());
  ts_set_pid(packet.data(), pid);
  ts_set_payload(packet.data());
  ts_set_cc(packet.data(), counter);
  if (starts_unit) ts_set_unitstart(packet.data());
  // The adaptation field also takes up what the payload leaves.
  if (size < kPayloadBytes) ts_set_adaptation(packet.data(), kPayloadBytes - size - 1);
  std::ranges::copy(adaptation, packet.begin() + kFlagsAt);
  copy_bytes(payload.first(size), ByteSpan{packet}.last(size));
  out.insert(out.end(), packet.begin(), packet.end());
  return payload.subspan(size);
}

}  // namespace mixcast
