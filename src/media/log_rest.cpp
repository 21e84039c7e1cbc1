#include "media/log_rest.h"

#include "media/connection.h"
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

LogRest::LogRest(const StreamEnd& end, ByteView head) : ladder_(tables_of(end.packets)) {
  using enum ConnectionMark::Kind;
  const auto place = find_place(end, head);
  for (const auto kind : place ? std::vector<ConnectionMark::Kind>{} : std::vector{kInputMissing, kBegan})
    std::ranges::copy(ConnectionMark{kind, end.reached}.packet(), std::back_inserter(opening_));
  from_ = place.value_or(LogPlace{});
  std::size_t tables_at = end.packets.size();
  while (tables_at > 0 && ladder_.is_table(packet_at(end.packets, tables_at - kTsPacketBytes)))
    tables_at -= kTsPacketBytes;
  if (const ByteView last = end.packets.subspan(tables_at);
      from_.offset + last.size() <= head.size() &&
      std::ranges::equal(head.subspan(from_.offset, last.size()), last))
    from_.offset += last.size();
  tables_ = tables_of(head.first(from_.offset));
}

Bytes LogRest::pass(ByteView part) {
  const std::size_t had = has_ended_ ? part.size() : std::min(from_.offset, part.size());
  from_.offset -= std::min(from_.offset, had);
  Bytes rest = std::exchange(opening_, {});
  for (const TsPacket packet : ts_packets(part.subspan(had))) {
    // In a log without checksums, a power cut has left the rest unwritten, and perhaps the end of the packet
    // before.
    has_ended_ = packet.bytes()[0] != kTsSyncByte;
    if (has_ended_) {
      rest.resize(rest.size() - std::min(rest.size(), kTsPacketBytes));
      break;
    }
    tables_.observe(packet);
    // The tables that name its rungs stay in force.
    if (tables_.is_table(packet) && ladder_.programs().size() > tables_.programs().size() &&
        (!tables_.complete() || tables_.streams() == ladder_.streams()))
      continue;
    rest.insert(rest.end(), packet.bytes().begin(), packet.bytes().end());
    if (from_.shift != 0) shift_timestamps(ByteSpan{rest}.last(kTsPacketBytes), from_.shift);
  }
  return rest;
}

RestCutter::RestCutter(const StreamEnd& end, bool keeps_lone_sound)
    : born_(end.reached),
      keeps_lone_sound_(keeps_lone_sound),
      has_begun_(!end.packets.empty()),
      has_picture_(has_begun_) {
  if (has_begun_) cutter_.go_on_after(end.packets);
}

Duration RestCutter::step_to(const TsPacket& packet) {
  if (picture_time(packet) && !std::exchange(has_picture_, true)) pid_ = kPatPid;
  const auto time = has_picture_ ? picture_time(packet) : packet.dts();
  if (!time || (pid_ != kPatPid && packet.pid() != pid_)) return {};
  if (std::exchange(pid_, packet.pid()) == kPatPid) time_ = *time;
  const std::int64_t step = ticks_between(std::exchange(time_, *time), *time);
  return Duration{1s} * std::clamp<std::int64_t>(step, 0, kTsTicksPerSecond) / kTsTicksPerSecond;
}

std::vector<Cut> RestCutter::add(ByteView rest, bool is_last) {
  for (const TsPacket packet : ts_packets(rest)) {
    const auto mark = ConnectionMark::parse(packet);
    born_ = mark && mark->kind == ConnectionMark::Kind::kBegan ? std::max(born_, mark->at)
                                                               : born_ + step_to(packet);
    if (!mark) {
      cutter_.handle_packet(born_, born_, packet);
    } else if (mark->begins_stream()) {
      cutter_.handle_end();
      cutter_.begin_stream();
      pid_ = kPatPid;
    } else if (mark->kind == ConnectionMark::Kind::kInputMissing) {
      losses_.push_back(std::min(born_, mark->at));
    }
  }
  if (is_last) cutter_.handle_end();
  const bool begins =
      ((is_last && keeps_lone_sound_) || cutter_.saw_keyframe()) && !std::exchange(has_begun_, true);
  std::vector<Cut> cuts = begins ? cutter_.take_early_sound() : std::vector<Cut>{};
  while (auto cut = cutter_.poll_cut()) cuts.push_back(std::move(*cut));
  return cuts;
}

void ReplayFilter::add(const TsPacket& packet, const std::function<void(const TsPacket&)>& take) {
  const auto mark = ConnectionMark::parse(packet);
  if (mark && mark->kind == ConnectionMark::Kind::kReplayBegins) {
    replay_.emplace();
  } else if (mark && mark->kind == ConnectionMark::Kind::kReplayEnds) {
    const Bytes log = std::exchange(replay_, {}).value_or(Bytes{});
    const Bytes rest = LogRest{{recent_, reached_}, log}.pass(log);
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
