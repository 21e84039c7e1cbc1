#include "media/lead_in.h"

#include <set>

#include "media/connection.h"
#include "media/latest_tables.h"

namespace mixcast {
namespace {

constexpr std::size_t kMostCuts = 1024;

// The others are tables or stuffing.
bool may_be_track(int pid) { return pid >= 0x20 && pid < 0x1ffb; }

void append(std::vector<Cut>& cuts, Instant born, const TsPacket& packet) {
  if (cuts.empty() || cuts.back().size == kMaxSegmentBytes - kTsPacketBytes ||
      born - cuts.back().born > 100ms)
    cuts.push_back({born, cuts.empty()});
  cuts.back().media.insert(cuts.back().media.end(), packet.bytes().begin(), packet.bytes().end());
  cuts.back().size += kTsPacketBytes;
}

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
    needs_editing_ |= !packet.payload().empty() && (is_unlisted || reading.is_video);
    if (packet.payload().empty() || !reading.is_video) append(cuts_, born, packet);
  }
  while (cuts_.size() > kMostCuts || (cuts_.size() > 1 && born - cuts_.front().born > kLongestHeadStart)) {
    too_early_ += cuts_[1].born - cuts_[0].born;
    cuts_.erase(cuts_.begin());
    needs_editing_ = true;
  }
}

bool LeadIn::is_marked(ByteView cut) {
  if (cut.size() < kTsPacketBytes) return false;
  const auto mark = ConnectionMark::parse(TsPacket{cut.last(kTsPacketBytes)});
  return mark && mark->kind == ConnectionMark::Kind::kEdited;
}

// It then has the first tables that came, and what they list besides video, each from the start of a unit.
void LeadIn::end(ByteView tables) {
  if (!needs_editing_ || cuts_.empty()) return;
  LatestTables first;
  for (const Cut& cut : cuts_) {
    if (!first.tables().complete()) first.observe(cut.media);
  }
  if (!first.tables().complete()) first.observe(tables);
  if (!first.tables().complete()) return cuts_.clear();
  std::vector<Cut> edited;
  for (const Bytes lacked = first.lacked_by({}); const TsPacket packet : ts_packets(lacked))
    append(edited, cuts_.front().born, packet);
  for (std::set<int> begun; const Cut& cut : cuts_) {
    for (const TsPacket packet : ts_packets(cut.media)) {
      const ElementaryStream* track = first.tables().find(packet.pid());
      if (track != nullptr && track->kind() != ElementaryStream::Kind::kVideo && packet.starts_unit())
        begun.insert(packet.pid());
      if (begun.contains(packet.pid())) append(edited, cut.born, packet);
    }
  }
  cuts_ = std::move(edited);
  if (may_edit_) return;
  for (const Bytes mark = ConnectionMark{ConnectionMark::Kind::kEdited}.packet(); Cut & cut : cuts_) {
    cut.media.insert(cut.media.end(), mark.begin(), mark.end());
    cut.size += mark.size();
  }
}

std::vector<Cut> LeadIn::take_early_sound() {
  if (loss_.sound <= kPriming) cuts_.clear();
  if (!cuts_.empty()) loss_.sound = std::min(loss_.sound, too_early_);
  return std::exchange(cuts_, {});
}

}  // namespace mixcast
