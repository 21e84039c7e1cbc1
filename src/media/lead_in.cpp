#include "media/lead_in.h"

#include <algorithm>
#include <utility>

#include "base/segment.h"

namespace mixcast {

void LeadIn::add(Instant now, ByteView packets) {
  for (const TsPacket packet : ts_packets(packets)) {
    const PacketReading& reading = reader_.add(packet);
    const bool is_sound = reading.kind == ElementaryStream::Kind::kAudio;
    if (is_sound && !measured_pid_) measured_pid_ = packet.pid();
    Duration sound{};
    for (const AccessUnit& unit : reading.finished) {
      if (unit.pid == measured_pid_) sound += Duration{1s} * unit.duration / kTsTicksPerSecond;
    }
    loss_.sound += sound;
    if (packet.pid() == reader_.video_pid()) loss_.pictures += static_cast<int>(reading.begun.size());
    if (reading.is_video && !packet.payload().empty()) drop();
    if (packet.pid() == kPatPid && packet.starts_unit()) runs_.push_back({now});
    if (runs_.empty()) continue;
    Run& run = runs_.back();
    run.packets.insert(run.packets.end(), packet.bytes().begin(), packet.bytes().end());
    run.sound += sound;
    run.has_sound |= is_sound;
  }
  trim(now, kMaxSegmentBytes);
}

void LeadIn::drop() { runs_.clear(); }

Bytes LeadIn::finish(Instant now, std::size_t room) {
  trim(now, room);
  Bytes packets;
  for (const Run& run : std::exchange(runs_, {})) {
    if (packets.empty() && !run.has_sound) continue;
    packets.insert(packets.end(), run.packets.begin(), run.packets.end());
    loss_.sound -= run.sound;
  }
  return packets;
}

void LeadIn::trim(Instant now, std::size_t room) {
  std::size_t bytes = 0;
  Duration sound{};
  const auto too_much = std::find_if(runs_.rbegin(), runs_.rend(), [&](const Run& run) {
    bytes += run.packets.size();
    sound += run.sound;
    return bytes > room || sound > kLongest || now - run.began > kLongest;
  });
  runs_.erase(runs_.begin(), too_much.base());
}

}  // namespace mixcast
