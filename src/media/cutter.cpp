#include "media/cutter.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

namespace mixcast {
namespace {

constexpr Duration kQuiet = 1ms;
constexpr Duration kMaxOpen = 30ms;  // For a source that is never quiet.
// Sound comes in many small writes. It rides with the next frame.
constexpr Duration kMaxWaitForVideo = 45ms;
constexpr Duration kMeanSpacing = 25ms;
constexpr Duration kSpacingCredit = 3 * kMeanSpacing;  // So that frames that come unevenly need not wait.
constexpr Duration kMaxTablesWait = 250ms;
// A constant rate puts many null packets between the tables and their keyframe, which must begin in that
// segment.
constexpr std::size_t kMaxTablesBytes = kMaxSegmentBytes - kTsPacketBytes;
// Keeps a segment under the contract's 1 s when input comes faster than real time.
constexpr std::int64_t kMaxDtsSpan = kTsTicksPerSecond / 2;
// A segment is as old as its first byte, so a backlog's last old frame must not take live ones with it.
constexpr Duration kMaxBirthSpan = 100ms;

static_assert(kMaxSegmentBytes % kTsPacketBytes == 0 && kMaxTablesBytes < kMaxSegmentBytes);

}  // namespace

void Cutter::handle_packet(Instant now, Instant born, const TsPacket& packet) {
  last_input_ = now;
  const PacketReading& reading = reader_.add(packet);
  if (reading.tables_changed) {
    video_pids_.clear();
    keyframe_pid_.reset();
    for (const ElementaryStream& video : reader_.tables().videos()) video_pids_.insert(video.pid);
  }
  if (held_.empty()) held_since_ = now;
  held_.push_back({.index = reading.index, .born = born, .is_video = follows(packet.pid())});
  copy_bytes(packet.bytes(), held_.back().bytes);
  for (const AccessUnit& picture : reading.begun) note_picture(picture);
  for (const AccessUnit& picture : reading.judged) note_picture(picture);
  const bool has_room = held_.size() * kTsPacketBytes < kMaxSegmentBytes;
  release_held(has_room ? reader_.unjudged_from().value_or(reader_.packets()) : reader_.packets());
}

void Cutter::handle_wakeup(Instant now) {
  if (now >= next_release()) release_held(reader_.packets());
  if (now < next_cut()) return;
  if (open_.media.empty()) release_tables();
  cut();
  next_cut_allowed_ = std::max(next_cut_allowed_, now - kSpacingCredit) + kMeanSpacing;
}

void Cutter::handle_end() {
  release_held(reader_.packets());
  release_tables();
  cut();
}

void Cutter::backdate(Instant born) {
  open_.born = std::min(open_.born, born);
  tables_.born = std::min(tables_.born, born);
  for (Held& each : held_) each.born = std::min(each.born, born);
}

void Cutter::go_on_after(ByteView packets) {
  saw_keyframe_ = true;
  for (const TsPacket packet : ts_packets(packets)) handle_packet({}, {}, packet);
  handle_end();
  cuts_.clear();
}

std::vector<Cut> Cutter::take_early_sound() {
  if (!saw_keyframe_) lead_in_.end({});
  return lead_in_.take_early_sound();
}

std::optional<Cut> Cutter::poll_cut() {
  if (cuts_.empty()) return std::nullopt;
  Cut next = std::move(cuts_.front());
  cuts_.pop_front();
  return next;
}

Instant Cutter::next_wakeup() const { return std::min(next_release(), next_cut()); }

// Where keyframes are flagged, a picture's PES header has told enough.
Instant Cutter::next_release() const {
  if (held_.empty()) return kNever;
  return flags_keyframes_ && held_.front().dts ? last_input_ + kQuiet : held_since_ + kMaxTablesWait;
}

Instant Cutter::next_cut() const {
  if (open_.media.empty() && !held_.empty()) return kNever;
  if (open_.media.empty()) return tables_.media.empty() ? kNever : tables_since_ + kMaxTablesWait;
  if (!open_video_since_) return std::max(next_cut_allowed_, open_.born + kMaxWaitForVideo);
  return std::max(next_cut_allowed_, std::min(last_input_ + kQuiet, *open_video_since_ + kMaxOpen));
}

bool Cutter::follows(int pid) const { return pid == reader_.video_pid() || video_pids_.contains(pid); }

void Cutter::note_picture(const AccessUnit& picture) {
  if (!follows(picture.pid)) return;
  if (picture.keyframe) flags_keyframes_ = picture.flagged;
  if (picture.pes_packet() < held_.front().index) return;
  Held& first = held_[picture.pes_packet() - held_.front().index];
  first.dts = first.dts.value_or(picture.dts);
  first.keyframe |= picture.keyframe;
  if (picture.keyframe) first.pts = picture.pts;
  first.jumps |= picture.jumps;
}

void Cutter::release_held(PacketIndex end) {
  for (; !held_.empty() && held_.front().index < end; held_.pop_front()) {
    const Held& held = held_.front();
    const TsPacket packet{held.bytes};
    held_since_ = last_input_;
    // A packet that only carries the clock or the flag may come between the tables and their keyframe.
    if (held.is_video && !packet.payload().empty()) {
      if (!is_undecodable(held)) add_video(held);
    } else if (packet.pid() == kPatPid || !tables_.media.empty() ||
               (held.is_video && packet.random_access())) {
      add_tables(held.born, packet);
    } else {
      append(held.born, packet.bytes());
    }
  }
}

// A decoder would take the last encoder's pictures for its references. But a stream that goes on has only a
// gap, which a partner's input may fill.
bool Cutter::is_undecodable(const Held& video) {
  if (!openings_) return false;
  Opening& opening = (*openings_)[TsPacket{video.bytes}.pid()];
  if (opening != Opening::kOver && video.dts) {
    const bool goes_on = opening == Opening::kAwaited && !video.jumps;
    opening = video.keyframe || goes_on ? Opening::kOver : Opening::kMidway;
    undecodable_pictures_ += static_cast<int>(opening == Opening::kMidway);
  }
  return opening != Opening::kOver;
}

void Cutter::add_video(const Held& packet) {
  const Instant born = packet.born;
  saw_video_ = true;
  // Only a frame shows that input is late. What was read just before it is no younger.
  open_.born = std::min(open_.born, born);
  // Nor can tables have waited for it that long: they were dated as a backlog, which it has proved not to be.
  if (born < tables_.born || born - tables_.born > 2 * kMaxTablesWait) tables_.born = born;
  if (packet.dts && video_pids_.size() > 1 && open_video_since_) cut();
  // Players start at the first of the programs' keyframes that follow each other, and so get them all.
  if (const int pid = TsPacket{packet.bytes}.pid();
      packet.dts && (!packet.keyframe || keyframe_pid_.value_or(pid) == pid)) {
    keyframe_pid_ = packet.keyframe ? std::optional{pid} : std::nullopt;
    // Other pictures may part the rungs' keyframes of one moment, which still has one place to start.
    const bool has_start = pid != reader_.video_pid() && packet.pts == keyframe_pts_;
    if (packet.keyframe && !has_start) begin_keyframe();
    if (packet.keyframe) keyframe_pts_ = packet.pts;
  }
  limit_media_time(packet);
  release_tables();
  append(born, packet.bytes);
  if (saw_keyframe_ && !open_video_since_) open_video_since_ = last_input_;
}

void Cutter::add_tables(Instant born, const TsPacket& packet) {
  if (packet.pid() == kPatPid && packet.starts_unit()) release_tables();
  if (tables_.media.empty()) {
    tables_.born = born;
    tables_since_ = last_input_;
  }
  tables_.media.insert(tables_.media.end(), packet.bytes().begin(), packet.bytes().end());
  if (tables_.media.size() >= kMaxTablesBytes) release_tables();
}

void Cutter::begin_keyframe() {
  cut();
  if (!saw_keyframe_) lead_in_.end(tables_.media);
  // Input that began between the tables and their keyframe gives a player nothing to start from.
  open_.keyframe = saw_keyframe_ || !tables_.media.empty();
  saw_keyframe_ = true;
}

void Cutter::limit_media_time(const Held& packet) {
  if (!open_.media.empty() && packet.born - open_.born > kMaxBirthSpan) cut();
  const auto dts = packet.dts;
  if (!dts) return;
  if (open_dts_ && std::abs(*dts - *open_dts_) > kMaxDtsSpan) cut();
  if (!open_dts_) open_dts_ = dts;
}

void Cutter::release_tables() {
  append(tables_.born, tables_.media);
  tables_.media.clear();
}

void Cutter::append(Instant born, ByteView packets) {
  if (packets.empty()) return;
  if (!saw_keyframe_) return lead_in_.add(born, packets);
  if (open_.media.size() + packets.size() > kMaxSegmentBytes) cut();
  if (open_.media.empty()) open_.born = born;
  open_.media.insert(open_.media.end(), packets.begin(), packets.end());
}

void Cutter::cut() {
  open_dts_.reset();
  open_video_since_.reset();
  if (open_.media.empty()) return;
  open_.size = open_.media.size();
  cuts_.push_back(std::exchange(open_, {}));
}

}  // namespace mixcast
