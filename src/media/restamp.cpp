#include "media/restamp.h"

#include <bitstream/mpeg/pes.h>
#include <bitstream/mpeg/ts.h>
#include <bitstream/scte/35.h>

#include "media/ts_packet.h"

namespace mixcast {

void shift_timestamps(ByteSpan packet, std::int64_t ticks) {
  std::uint8_t* ts = packet.data();
  if (ts_has_adaptation(ts) && TS_HEADER_SIZE + 1 + ts_get_adaptation(ts) >= TS_HEADER_SIZE_PCR &&
      tsaf_has_pcr(ts)) {
    const std::uint16_t extension = tsaf_get_pcrext(ts);
    tsaf_set_pcr(ts, tsaf_get_pcr(ts) + ticks);
    tsaf_set_pcrext(ts, extension);
  }
  if (!TsPacket{packet}.dts()) return;
  std::uint8_t* pes = packet.last(TsPacket{packet}.payload().size()).data();
  pes_set_pts(pes, pes_get_pts(pes) + ticks);
  if (pes_has_dts(pes)) pes_set_dts(pes, pes_get_dts(pes) + ticks);
}

bool announce_break(ByteSpan packet) {
  if (!ts_has_adaptation(packet.data()) || ts_get_adaptation(packet.data()) == 0) return false;
  tsaf_set_discontinuity(packet.data());
  return true;
}

void shift_cue(ByteSpan section, std::int64_t ticks) {
  std::uint8_t* bytes = section.data();
  if (section.size() < SCTE35_HEADER_SIZE + PSI_CRC_SIZE || psi_get_tableid(bytes) != SCTE35_TABLE_ID ||
      std::ssize(section) != PSI_HEADER_SIZE + psi_get_length(bytes) || !psi_check_crc(bytes))
    return;
  scte35_set_pts_adjustment(bytes, scte35_get_pts_adjustment(bytes) + ticks);
  psi_set_crc(bytes);
}

}  // namespace mixcast
