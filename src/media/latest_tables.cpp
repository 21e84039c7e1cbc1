#include "media/latest_tables.h"

namespace mixcast {

void LatestTables::observe(ByteView media) {
  for (; media.size() >= kTsPacketBytes; media = media.subspan(kTsPacketBytes)) {
    const TsPacket packet{media.first(kTsPacketBytes)};
    if (!program_.is_table(packet) || !packet.starts_unit()) continue;
    program_.observe(packet);
    (packet.pid() == kPatPid ? pat_ : pmt_).assign(packet.bytes().begin(), packet.bytes().end());
  }
}

Bytes LatestTables::lacked_by(ByteView media) const {
  if (pmt_.empty()) return {};
  for (bool has_pat = false; media.size() >= kTsPacketBytes; media = media.subspan(kTsPacketBytes)) {
    const TsPacket packet{media.first(kTsPacketBytes)};
    if (packet.pes_stream() && (*packet.pes_stream() & 0xf0) == 0xe0) break;
    if (packet.pid() == kPatPid) {
      has_pat = true;
    } else if (has_pat && program_.is_table(packet)) {
      return {};
    }
  }
  Bytes tables = pat_;
  tables.insert(tables.end(), pmt_.begin(), pmt_.end());
  return tables;
}

}  // namespace mixcast
