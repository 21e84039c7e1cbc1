#include "media/lead_in.h"

namespace mixcast {
namespace {

// An input that has no picture for longer has none.
constexpr Duration kLongestHeadStart = 1min;
constexpr std::size_t kMostCuts = 1024;

// The others are tables or stuffing.
bool may_be_track(int pid) { return pid >= 0x20 && pid < 0x1ffb; }

}  // namespace

void LeadIn::add(Instant born, ByteView packets) {
  for (const TsPacket packet : ts_packets(packets)) {
    const PacketReading& reading = reader_.add(packet);
    const bool is_sound = reading.kind == ElementaryStream::Kind::kAudio;
    if (is_sound && !measured_pid_) measured_pid_ = packet.pid();
    for (const AccessUnit& unit : reading.finished) {
      if (unit.pid == measured_pid_) loss_.sound += Duration{1s} * unit.duration / kTsTicksPerSecond;
    }
    if (packet.pid() == reader_.video_pid()) loss_.pictures += static_cast<int>(reading.begun.size());
    const bool is_unlisted = reading.track == nullptr && !reading.is_table && may_be_track(packet.pid());
    is_early_sound_ &= packet.payload().empty() || !(is_unlisted || reading.is_video);
  }
  if (cuts_.empty() || cuts_.back().size + packets.size() > kMaxSegmentBytes ||
      born - cuts_.back().born > 100ms)
    cuts_.push_back({born, cuts_.empty()});
  cuts_.back().media.insert(cuts_.back().media.end(), packets.begin(), packets.end());
  cuts_.back().size += packets.size();
  is_early_sound_ &= cuts_.size() <= kMostCuts && born - cuts_.front().born <= kLongestHeadStart;
  if (!is_early_sound_) cuts_.clear();
}

std::vector<Cut> LeadIn::take_early_sound() {
  if (loss_.sound <= kPriming) cuts_.clear();
  if (!cuts_.empty()) loss_ = {};
  return std::exchange(cuts_, {});
}

}  // namespace mixcast
