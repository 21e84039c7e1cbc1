#include "origin/ingest/keyframe_aligner.h"

#include <algorithm>
#include <cstdlib>

namespace mixcast::ingest {
namespace {

// A program that is further behind has stopped, or has a clock of its own.
constexpr std::int64_t kFarthest = kTsTicksPerSecond / 2;
constexpr std::size_t kMaxHeldBytes = 16 << 20;
constexpr std::size_t kMaxTablesBytes = 64 * kTsPacketBytes;

void append(Bytes& out, ByteView bytes) { out.insert(out.end(), bytes.begin(), bytes.end()); }

}  // namespace

Bytes KeyframeAligner::pass(ByteView packets) {
  Bytes out;
  for (const TsPacket packet : ts_packets(packets)) add(packet, out);
  return out;
}

Bytes KeyframeAligner::flush() {
  Bytes out;
  release(out);
  return out;
}

void KeyframeAligner::add(const TsPacket& packet, Bytes& out) {
  const PacketReading& reading = reader_.add(packet);
  if (reading.tables_changed) follow_tables(out);
  has_loss_ |= continuity_.follows_gap(packet);
  const auto video = std::ranges::find(videos_, packet.pid(), &Video::pid);
  if (reading.is_table && holds_tables_) {
    append(tables_, packet.bytes());
    if (tables_.size() > kMaxTablesBytes) release(out);
    return;
  }
  if (video == videos_.end()) {
    // No packet may overtake the tables that name it.
    if (tables_are_news_ && reader_.tables().find(packet.pid()) != nullptr) release(out);
    return append(out, packet.bytes());
  }

  if (packet.random_access() || !video->held.empty()) {
    append(video->held, packet.bytes());
    held_bytes_ += kTsPacketBytes;
  } else {
    if (held_bytes_ == 0) release(out);
    append(out, packet.bytes());
  }
  for (const AccessUnit& picture : reading.begun) {
    if (std::exchange(has_loss_, false) && video->dts) follow_gap(*video->dts, picture.dts);
    video->dts = latest_dts_ = picture.dts;
    if (!moment_ && !video->held.empty()) moment_ = picture.pts;
  }
  const auto is_awaited = [&](const Video& each) { return awaits(each); };
  if (videos_.size() == 1 || held_bytes_ > kMaxHeldBytes ||
      (moment_ && std::ranges::none_of(videos_, is_awaited)))
    release(out);
}

void KeyframeAligner::follow_tables(Bytes& out) {
  const std::vector<ElementaryStream> videos = reader_.tables().videos();
  holds_tables_ = reader_.tables().programs().size() > 1 || videos.size() > 1;
  if (held_bytes_ > 0 || !holds_tables_) release(out);
  tables_are_news_ = tables_are_news_ ||
                     std::ranges::any_of(videos_, [](const Video& each) { return each.dts.has_value(); });
  videos_.clear();
  for (const ElementaryStream& video : videos) videos_.push_back({video.pid});
}

// The programs that kept pace until a gap in the input have not stopped.
void KeyframeAligner::follow_gap(std::int64_t from, std::int64_t to) {
  for (Video& video : videos_) {
    if (video.dts && std::abs(ticks_between(*video.dts, from)) <= kFarthest &&
        ticks_between(*video.dts, to) > 0)
      video.dts = to - 1;
  }
}

bool KeyframeAligner::awaits(const Video& video) const {
  const std::int64_t moment = moment_.value_or(0);
  if (!video.held.empty() || std::abs(ticks_between(moment, latest_dts_)) > kFarthest) return false;
  const std::int64_t behind = video.dts ? ticks_between(*video.dts, moment) : 1;
  return behind > 0 && behind <= kFarthest;
}

void KeyframeAligner::release(Bytes& out) {
  append(out, std::exchange(tables_, {}));
  for (Video& video : videos_) append(out, std::exchange(video.held, {}));
  tables_are_news_ = false;
  moment_.reset();
  held_bytes_ = 0;
}

}  // namespace mixcast::ingest
