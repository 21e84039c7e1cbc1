#include "media/log_place.h"

#include <set>
#include <vector>

#include "media/connection.h"
#include "media/program.h"
#include "media/restamp.h"

namespace mixcast {
namespace {

// Of the frames at an end: among so many, one is not a still or silence.
constexpr std::size_t kLastFrames = 32;

using Packet = std::array<std::uint8_t, kTsPacketBytes>;

Packet shifted(const TsPacket& packet, std::int64_t ticks) {
  Packet copy;
  copy_bytes(packet.bytes(), copy);
  shift_timestamps(copy, ticks);
  return copy;
}

// The packet that begins one.
struct Frame {
  std::size_t offset = 0;
  std::int64_t time = 0;
  std::size_t look = 0;  // A hash of all but its times.
};

std::vector<Frame> frames_in(ByteView packets) {
  std::vector<Frame> frames;
  for (std::size_t offset = 0; offset < packets.size(); offset += kTsPacketBytes) {
    const TsPacket packet{packets.subspan(offset, kTsPacketBytes)};
    const auto time = packet.dts();
    if (!time) continue;
    const Packet timeless = shifted(packet, -*time);
    const std::string_view text{reinterpret_cast<const char*>(timeless.data()), timeless.size()};
    frames.push_back({offset, *time, std::hash<std::string_view>{}(text)});
  }
  return frames;
}

std::span<const Frame> last_of(std::span<const Frame> frames) {
  return frames.last(std::min(frames.size(), kLastFrames));
}

// What the origin has of the log's tracks and marks.
Bytes common_part(ByteView had, ByteView log) {
  ProgramTables tables;
  for (const TsPacket packet : ts_packets(had)) tables.observe(packet);
  std::set<int> pids;
  for (const TsPacket packet : ts_packets(log)) pids.insert(packet.pid());
  Bytes common;
  for (const TsPacket packet : ts_packets(had)) {
    if (pids.contains(packet.pid()) && !tables.is_table(packet))
      common.insert(common.end(), packet.bytes().begin(), packet.bytes().end());
  }
  return common;
}

// The log up to the first encoder that the origin cannot have heard.
ByteView within_reach(ByteView log, Instant reached) {
  for (std::size_t offset = 0; offset < log.size(); offset += kTsPacketBytes) {
    const auto mark = ConnectionMark::parse(TsPacket{log.subspan(offset, kTsPacketBytes)});
    if (mark && mark->kind == ConnectionMark::Kind::kBegan && mark->at > reached) return log.first(offset);
  }
  return log;
}

std::optional<std::size_t> offset_of_last(ConnectionMark::Kind kind, ByteView log) {
  for (std::size_t end = log.size(); end > 0; end -= kTsPacketBytes) {
    const auto mark = ConnectionMark::parse(TsPacket{log.subspan(end - kTsPacketBytes, kTsPacketBytes)});
    if (mark && mark->kind == kind) return end - kTsPacketBytes;
  }
  return std::nullopt;
}

// From the last mark on, if no frame follows that.
ByteView last_mark_in(ByteView had) {
  for (std::size_t end = had.size(); end > 0; end -= kTsPacketBytes) {
    const TsPacket packet{had.subspan(end - kTsPacketBytes, kTsPacketBytes)};
    if (ConnectionMark::parse(packet)) return had.subspan(end - kTsPacketBytes);
    if (packet.dts()) break;
  }
  return {};
}

// Where all of `last` has come in the log, in its order, from that place on.
std::optional<LogPlace> place_after(ByteView last, ByteView log, LogPlace place) {
  for (const TsPacket packet : ts_packets(last)) {
    const Packet sought = shifted(packet, -place.shift);
    do {
      if (place.offset == log.size()) return std::nullopt;
      place.offset += kTsPacketBytes;
    } while (!std::ranges::equal(log.subspan(place.offset - kTsPacketBytes, kTsPacketBytes), sought));
  }
  return place;
}

// A standby may have moved its timestamps. Without them, only a frame that is like no other proves a place.
std::set<std::int64_t> possible_shifts(std::span<const Frame> had, std::span<const Frame> logged) {
  std::set<std::int64_t> shifts{0};
  for (const Frame& frame : last_of(had)) {
    if (std::ranges::count(had, frame.look, &Frame::look) > 1) continue;
    for (const Frame& each : logged) {
      if (each.look == frame.look) shifts.insert(ticks_between(each.time, frame.time));
    }
  }
  return shifts;
}

// One way to lay the two over each other.
struct Overlap {
  bool has_logs_beginning = false;
  std::size_t frames = 0;

  static Overlap at_ends_of(std::span<const Frame> had, std::span<const Frame> logged) {
    const auto rest = std::ranges::mismatch(had.rbegin(), had.rend(), logged.rbegin(), logged.rend(), {},
                                            &Frame::look, &Frame::look)
                          .in2;
    return {rest == logged.rend(), static_cast<std::size_t>(rest - logged.rbegin())};
  }
  [[nodiscard]] bool beats(const Overlap& other) const {
    return std::pair{has_logs_beginning, frames} > std::pair{other.has_logs_beginning, other.frames};
  }
};

}  // namespace

std::optional<LogPlace> find_place(const StreamEnd& end, ByteView log) {
  const ByteView reachable = within_reach(log, end.reached);
  const LogPlace unreached{reachable.size()};
  const Bytes common = common_part(end.packets, log);
  if (const ByteView last = last_mark_in(common); !last.empty())
    return place_after(last, log, {}).value_or(unreached);
  const std::vector<Frame> had = frames_in(common);
  const std::vector<Frame> logged = frames_in(reachable);
  if (end.packets.empty()) return LogPlace{};
  // The origin's end may lie in what the log has lost.
  const auto loss = offset_of_last(ConnectionMark::Kind::kInputMissing, reachable);
  const bool ends_in_loss = loss && (logged.empty() || logged.back().offset < *loss);
  const LogPlace behind = ends_in_loss ? LogPlace{*loss} : unreached;
  if (logged.empty()) return behind;
  if (had.empty()) return std::nullopt;

  const std::set<std::int64_t> shifts = possible_shifts(had, logged);
  const auto is_same = [&](const Frame& ours, const Frame& logs) {
    return ours.look == logs.look && shifts.contains(ticks_between(logs.time, ours.time));
  };
  Overlap best;
  std::optional<LogPlace> last_frame;  // Of the origin's, unless the log ends first.
  for (std::size_t count = 1; count <= logged.size(); ++count) {
    const Frame& frame = logged[count - 1];
    if (!is_same(had.back(), frame)) continue;
    const Overlap overlap = Overlap::at_ends_of(had, std::span{logged}.first(count));
    if (!overlap.beats(best)) continue;
    best = overlap;
    last_frame = {frame.offset, ticks_between(frame.time, had.back().time)};
  }
  for (std::size_t count = 1; count < had.size(); ++count) {
    if (is_same(had[count - 1], logged.back()) &&
        Overlap::at_ends_of(std::span{had}.first(count), logged).beats(best))
      return behind;
  }
  if (last_frame)
    return place_after(ByteView{common}.subspan(had.back().offset), log, *last_frame).value_or(behind);
  // Its last frames may be a still, or have been left out.
  const bool is_behind = std::ranges::any_of(last_of(logged), [&](const Frame& each) {
    return (ends_in_loss || each.offset >= loss.value_or(0)) &&
           std::ranges::count(had, each.look, &Frame::look) > 0;
  });
  // The origin has got beyond that encoder's coming, so all that is logged of it came before its first
  // keyframe.
  const bool has_opening = !loss && offset_of_last(ConnectionMark::Kind::kBegan, reachable);
  return is_behind || has_opening ? std::optional{behind} : std::nullopt;
}

}  // namespace mixcast
