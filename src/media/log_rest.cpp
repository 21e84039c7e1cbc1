#include "media/log_rest.h"

#include "media/connection.h"
#include "media/cutter.h"
#include "media/restamp.h"

namespace mixcast {
namespace {

TsPacket packet_at(ByteView packets, std::size_t offset) {
  return TsPacket{packets.subspan(offset, kTsPacketBytes)};
}

std::optional<std::int64_t> picture_time(const TsPacket& packet) {
  return (packet.pes_stream().value_or(0) & 0xf0) == 0xe0 ? packet.dts() : std::nullopt;
}

ProgramTables tables_of(ByteView packets) {
  ProgramTables tables;
  for (const TsPacket packet : ts_packets(packets)) tables.observe(packet);
  return tables;
}

}  // namespace

Bytes rest_of_log(const StreamEnd& end, ByteView log) {
  const ProgramTables ladder = tables_of(end.packets);
  const auto place = find_place(end, log);
  LogPlace from = place.value_or(LogPlace{});
  std::size_t tables_at = end.packets.size();
  while (tables_at > 0 && ladder.is_table(packet_at(end.packets, tables_at - kTsPacketBytes)))
    tables_at -= kTsPacketBytes;
  if (const ByteView last = end.packets.subspan(tables_at);
      from.offset + last.size() <= log.size() &&
      std::ranges::equal(log.subspan(from.offset, last.size()), last))
    from.offset += last.size();
  ProgramTables tables = tables_of(log.first(from.offset));
  Bytes rest;
  using enum ConnectionMark::Kind;
  for (const auto kind : place ? std::vector<ConnectionMark::Kind>{} : std::vector{kInputMissing, kBegan})
    std::ranges::copy(ConnectionMark{kind, end.reached}.packet(), std::back_inserter(rest));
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
    rest.insert(rest.end(), packet.bytes().begin(), packet.bytes().end());
    if (from.shift != 0) shift_timestamps(ByteSpan{rest}.last(kTsPacketBytes), from.shift);
  }
  return rest;
}

std::vector<Cut> cut_rest(const StreamEnd& end, ByteView rest) {
  Cutter cutter;
  Instant born = end.reached;
  int pid = kPatPid;  // Whose pictures set the pace, once one has come.
  std::int64_t reached = 0;
  bool has_picture = !end.packets.empty();  // Until then, its sound does.
  const auto step_to = [&](const TsPacket& packet) {
    if (picture_time(packet) && !std::exchange(has_picture, true)) pid = kPatPid;
    const auto time = has_picture ? picture_time(packet) : packet.dts();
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
  std::vector<Cut> cuts = cutter.take_early_sound();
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
