#include "media/lead_in.h"

namespace mixcast {

void LeadIn::add(ByteView packets) {
  for (const TsPacket packet : ts_packets(packets)) {
    const PacketReading& reading = reader_.add(packet);
    const bool is_sound = reading.kind == ElementaryStream::Kind::kAudio;
    if (is_sound && !measured_pid_) measured_pid_ = packet.pid();
    for (const AccessUnit& unit : reading.finished) {
      if (unit.pid == measured_pid_) loss_.sound += Duration{1s} * unit.duration / kTsTicksPerSecond;
    }
    if (packet.pid() == reader_.video_pid()) loss_.pictures += static_cast<int>(reading.begun.size());
  }
}

}  // namespace mixcast
