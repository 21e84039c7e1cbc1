#include "media/log_rest.h"

#include <set>

#include "media/connection.h"
#include "media/cutter.h"
#include "media/restamp.h"

namespace mixcast {
namespace {

using Packet = std::array<std::uint8_t, kTsPacketBytes>;

// A place in the log, and by how many ticks the origin's timestamps are ahead there.
struct Place {
  std::size_t offset = 0;
  std::int64_t shift = 0;
};

TsPacket packet_at(ByteView packets, std::size_t offset) {
  return TsPacket{packets.subspan(offset, kTsPacketBytes)};
}

std::optional<std::int64_t> picture_time(const TsPacket& packet) {
  return (packet.pes_stream().value_or(0) & 0xf0) == 0xe0 ? packet.dts() : std::nullopt;
}

Packet shifted(const TsPacket& packet, std::int64_t ticks) {
  Packet copy;
  copy_bytes(packet.bytes(), copy);
  if (ticks != 0) shift_timestamps(copy, ticks);
  return copy;
}

// The shift that makes the first the same as `picture`, which begins one.
std::optional<std::int64_t> shift_to(const TsPacket& packet, const TsPacket& picture) {
  const auto time = packet.pid() == picture.pid() ? picture_time(packet) : std::nullopt;
  if (!time) return std::nullopt;
  const std::int64_t shift = ticks_between(*time, picture_time(picture).value_or(0));
  return std::ranges::equal(shifted(packet, shift), picture.bytes()) ? std::optional{shift} : std::nullopt;
}

ProgramTables tables_of(ByteView packets) {
  ProgramTables tables;
  for (const TsPacket packet : ts_packets(packets)) tables.observe(packet);
  return tables;
}

// What the origin has of the log's tracks, from the last start of a picture or the last mark on.
Bytes last_picture_in(ByteView had, ByteView log) {
  const ProgramTables tables = tables_of(had);
  std::set<int> pids;
  for (const TsPacket packet : ts_packets(log)) pids.insert(packet.pid());
  Bytes last;
  for (const TsPacket packet : ts_packets(had)) {
    if (!pids.contains(packet.pid()) || tables.is_table(packet)) continue;
    const bool begins = picture_time(packet) || ConnectionMark::parse(packet);
    if (begins) last.clear();
    if (begins || !last.empty()) last.insert(last.end(), packet.bytes().begin(), packet.bytes().end());
  }
  return last;
}

std::ptrdiff_t count_alike(ByteView packets, const TsPacket& picture) {
  return std::ranges::count_if(ts_packets(packets),
                               [&](const TsPacket& each) { return shift_to(each, picture).has_value(); });
}

// Where all of `last` has come in the log, in its order, from that place on.
std::optional<Place> place_after(ByteView last, ByteView log, Place place) {
  for (const TsPacket packet : ts_packets(last)) {
    const Packet sought = shifted(packet, -place.shift);
    do {
      if (place.offset == log.size()) return std::nullopt;
      place.offset += kTsPacketBytes;
    } while (!std::ranges::equal(log.subspan(place.offset - kTsPacketBytes, kTsPacketBytes), sought));
  }
  return place;
}

// Where each encoder's part begins, as far as the origin may have got, and then where the others' does.
std::vector<std::size_t> connections_in(ByteView log, Instant reached) {
  std::vector<std::size_t> offsets{0};
  for (std::size_t offset = 0; offset < log.size(); offset += kTsPacketBytes) {
    const auto mark = ConnectionMark::parse(packet_at(log, offset));
    if (!mark || mark->kind != ConnectionMark::Kind::kBegan) continue;
    offsets.push_back(offset);
    if (mark->at > reached) return offsets;
  }
  offsets.push_back(log.size());
  return offsets;
}

Place find_end(const StreamEnd& end, ByteView log) {
  std::vector<std::size_t> parts = connections_in(log, end.reached);
  const Place unreached{parts.back()};
  const Bytes last = last_picture_in(end.packets, log);
  if (last.empty()) return unreached;
  const TsPacket picture = packet_at(last, 0);
  if (ConnectionMark::parse(picture)) return place_after(last, log, {}).value_or(unreached);
  // A standby may have moved its timestamps. Without them, the pictures of a still look the same.
  const bool is_unique = count_alike(end.packets, picture) == 1;
  for (; parts.size() > 1; parts.pop_back()) {
    std::optional<TsPacket> opening;
    for (std::size_t offset = parts.end()[-2]; offset < parts.back(); offset += kTsPacketBytes) {
      const TsPacket packet = packet_at(log, offset);
      if (!opening && picture_time(packet)) opening = packet;
      const auto shift = shift_to(packet, picture);
      if (shift && (is_unique || shift == 0))
        return place_after(last, log, {offset, *shift}).value_or(unreached);
    }
    if (opening && count_alike(end.packets, *opening) > 0) break;  // An earlier encoder can only look alike.
  }
  return unreached;
}

}  // namespace

Bytes rest_of_log(const StreamEnd& end, ByteView log) {
  const ProgramTables ladder = tables_of(end.packets);
  Place from = find_end(end, log);
  std::size_t tables_at = end.packets.size();
  while (tables_at > 0 && ladder.is_table(packet_at(end.packets, tables_at - kTsPacketBytes)))
    tables_at -= kTsPacketBytes;
  if (const ByteView last = end.packets.subspan(tables_at);
      from.offset + last.size() <= log.size() &&
      std::ranges::equal(log.subspan(from.offset, last.size()), last))
    from.offset += last.size();
  ProgramTables tables = tables_of(log.first(from.offset));
  Bytes rest;
  for (const TsPacket packet : ts_packets(log.subspan(from.offset))) {
    // A power cut has left the rest unwritten, and perhaps the end of the packet before.
    if (packet.bytes()[0] != kTsSyncByte) {
      rest.resize(rest.size() - std::min(rest.size(), kTsPacketBytes));
      break;
    }
    tables.observe(packet);
    // The tables that name its rungs stay in force.
    if (tables.is_table(packet) && ladder.programs().size() > tables.programs().size() &&
        (!tables.complete() || tables.streams() == ladder.streams()))
      continue;
    const Packet moved = shifted(packet, from.shift);
    rest.insert(rest.end(), moved.begin(), moved.end());
  }
  return rest;
}

std::vector<Cut> cut_rest(const StreamEnd& end, ByteView rest) {
  Cutter cutter;
  Instant born = end.reached;
  int pid = kPatPid;  // Whose pictures set the pace, once one has come.
  std::int64_t reached = 0;
  const auto step_to = [&](const TsPacket& packet) {
    const auto time = picture_time(packet);
    if (!time || (pid != kPatPid && packet.pid() != pid)) return Duration{};
    if (std::exchange(pid, packet.pid()) == kPatPid) reached = *time;
    const std::int64_t step = ticks_between(std::exchange(reached, *time), *time);
    return Duration{1s} * std::clamp<std::int64_t>(step, 0, kTsTicksPerSecond) / kTsTicksPerSecond;
  };
  if (!end.packets.empty()) cutter.go_on_after(end.packets);
  for (const TsPacket packet : ts_packets(rest)) {
    const auto mark = ConnectionMark::parse(packet);
    born = mark && mark->kind == ConnectionMark::Kind::kBegan ? std::max(born, mark->at)
                                                              : born + step_to(packet);
    if (!mark) {
      cutter.handle_packet(born, born, packet);
    } else if (mark->begins_stream()) {
      cutter.handle_end();
      cutter.begin_stream();
      pid = kPatPid;
    }
  }
  cutter.handle_end();
  std::vector<Cut> cuts;
  while (auto cut = cutter.poll_cut()) cuts.push_back(std::move(*cut));
  return cuts;
}

void ReplayFilter::add(const TsPacket& packet, const std::function<void(const TsPacket&)>& take) {
  const auto mark = ConnectionMark::parse(packet);
  if (mark && mark->kind == ConnectionMark::Kind::kReplayBegins) {
    replay_.emplace();
  } else if (mark && mark->kind == ConnectionMark::Kind::kReplayEnds) {
    const Bytes rest = rest_of_log({recent_, reached_}, std::exchange(replay_, {}).value_or(Bytes{}));
    for (const TsPacket each : ts_packets(rest)) add(each, take);
  } else if (replay_) {
    replay_->insert(replay_->end(), packet.bytes().begin(), packet.bytes().end());
  } else {
    if (mark && mark->kind == ConnectionMark::Kind::kBegan) reached_ = mark->at;
    remember(packet);
    take(packet);
  }
}

void ReplayFilter::remember(const TsPacket& packet) {
  constexpr std::ptrdiff_t kRecentBytes = (4 << 20) / kTsPacketBytes * kTsPacketBytes;
  if (reached_ == kLongAgo) return;
  if (std::ssize(recent_) == 2 * kRecentBytes) recent_.erase(recent_.begin(), recent_.begin() + kRecentBytes);
  recent_.insert(recent_.end(), packet.bytes().begin(), packet.bytes().end());
}

}  // namespace mixcast
