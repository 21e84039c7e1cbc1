#include "protocol/wire/codec.h"

#include <algorithm>

namespace mixcast::wire {
namespace {

constexpr int kNoLane = 7;
constexpr int kNoAge = 255;
constexpr Duration kAgeStep = 4ms;
constexpr Duration kIntervalStep = 2ms;
constexpr Duration kDecodeAgeStep = 16ms;
constexpr Duration kPacketTimeStep = 250us;

void put_steps(Writer& out, Duration span, Duration step) {
  out.u8(std::clamp<std::int64_t>((span + step / 2) / step, 0, kNoAge - 1));
}

Lane checked_lane(Reader& in, int bits) {
  if ((bits & 7) < kLanes) return bits & 7;
  in.reject();
  return 0;
}

void put(Writer& out, const Coded& m) {
  out.u8(m.lane.value_or(kNoLane) | m.verified << 3 | !m.seal.empty() << 4 | static_cast<int>(m.holdup) << 5);
  write_header(out, m.header);
  out.bytes(m.seal);
  out.bytes(m.row);
}
void get(Reader& in, Coded& m) {
  const int flags = in.u8();
  if ((flags & 7) != kNoLane) m.lane = checked_lane(in, flags);
  m.verified = flags >> 3 & 1;
  if (flags >> 5 > static_cast<int>(Holdup::kBacklog)) in.reject();
  m.holdup = static_cast<Holdup>(flags >> 5);
  m.header = read_header(in);
  if (flags >> 4 & 1) m.seal = in.bytes(seal_bytes(Reader{in}.u8()));
  m.row = in.bytes(in.remaining());
}

void put(Writer& out, const Echo& m) {
  out.u16(m.sent);
  out.u16(m.received);
  out.u8(m.lost);
}
void get(Reader& in, Echo& m) { m = {.sent = in.u16(), .received = in.u16(), .lost = in.u8()}; }

void put(Writer& out, const Offer& m) {
  for (const auto& lane : m.lanes) {
    lane.age ? put_steps(out, *lane.age, kAgeStep) : out.u8(kNoAge);
    out.u8(lane.price);
  }
  out.u8(std::min<int>(m.room, 15) | std::min<int>(m.urgent_room, 15) << 4);
  out.u8(m.repair_room);
  out.u8(int{m.importers.has_value()} | m.path_has_room << 1 | m.overflowed << 2 | m.cheated << 3 |
         m.isolated << 4 | m.plays << 5 | m.full << 6 | m.captive << 7);
  // Zero means that it does not upload, however fast a server is.
  put_steps(out, m.packet_time > 0ms ? std::max(m.packet_time, kPacketTimeStep) : 0ms, kPacketTimeStep);
  out.u16(std::min<std::int64_t>(m.stream_rate.bits_per_second / 1000, UINT16_MAX));
  put_steps(out, m.interval, kIntervalStep);
  put_steps(out, m.decode_age, kDecodeAgeStep);
  put_steps(out, m.peak_age, kDecodeAgeStep);
  if (!m.importers) return;
  for (const Importer& each : *m.importers) out.u8(each.rank << 1 | int{each.is_self});
}
void get(Reader& in, Offer& m) {
  for (auto& lane : m.lanes) {
    if (const int age = in.u8(); age != kNoAge) lane.age = age * kAgeStep;
    lane.price = in.u8();
  }
  const int rooms = in.u8();
  m.room = rooms & 15;
  m.urgent_room = rooms >> 4;
  m.repair_room = in.u8();
  const int flags = in.u8();
  m.path_has_room = flags >> 1 & 1;
  m.overflowed = flags >> 2 & 1;
  m.cheated = flags >> 3 & 1;
  m.isolated = flags >> 4 & 1;
  m.plays = flags >> 5 & 1;
  m.full = flags >> 6 & 1;
  m.captive = flags >> 7 & 1;
  m.packet_time = in.u8() * kPacketTimeStep;
  m.stream_rate = Rate::kbps(in.u16());
  m.interval = in.u8() * kIntervalStep;
  m.decode_age = in.u8() * kDecodeAgeStep;
  m.peak_age = in.u8() * kDecodeAgeStep;
  if ((flags & 1) == 0) return;
  for (Importer& each : m.importers.emplace()) {
    const std::uint8_t byte = in.u8();
    each = {static_cast<std::uint8_t>(byte >> 1), (byte & 1) != 0};
  }
}

// Usually all but the newest few segments are held, so the bits' high bytes go without saying.
void put(Writer& out, const Holdings& m) {
  const int bytes = (std::bit_width(~m.bits) + 7) / 8;
  out.u48(m.newest);
  out.u8(m.since_keyframe);
  out.u8(m.runs.size() | bytes << 4);
  for (int i = 0; i < bytes; ++i) out.u8(m.bits >> 8 * i);
  for (const auto& run : m.runs) {
    out.u16(run.first);
    out.u16(run.last);
  }
}
void get(Reader& in, Holdings& m) {
  m = {.newest = in.u48(), .bits = UINT64_MAX, .since_keyframe = in.u8()};
  const std::size_t counts = in.u8();
  if (counts % 16 > Holdings::kRuns || counts / 16 > sizeof(m.bits)) return in.reject();
  for (std::size_t i = 0; i < counts / 16; ++i) m.bits ^= std::uint64_t{in.u8() ^ 0xffU} << 8 * i;
  for (std::size_t i = 0; i < counts % 16; ++i) m.runs.push_back({.first = in.u16(), .last = in.u16()});
}

// An order that began in the last half hour or so counts back from the sender's newest segment.
void put(Writer& out, const StandingOrder& m, SegmentId newest) {
  const bool ends = m.until != kNoEnd;
  const bool recent = m.from <= newest && newest - m.from <= UINT16_MAX;
  out.u8(m.lane | m.urgent << 3 | m.sealed << 4 | ends << 5 | m.lean << 6 | recent << 7);
  out.u8(m.serial);
  out.u8(m.bid);
  recent ? out.u16(newest - m.from) : out.u48(m.from);
  if (ends) out.u48(m.until);
}
void get(Reader& in, StandingOrder& m, SegmentId newest) {
  const int flags = in.u8();
  m.lane = checked_lane(in, flags);
  m.urgent = flags >> 3 & 1;
  m.sealed = flags >> 4 & 1;
  m.lean = flags >> 6 & 1;
  m.serial = in.u8();
  m.bid = in.u8();
  m.from = flags >> 7 ? newest - in.u16() : in.u48();
  if (m.from < 0) in.reject();
  if (flags >> 5 & 1) m.until = in.u48();
}

void put(Writer& out, const Grant& m) {
  out.u8(m.lane | static_cast<int>(m.standing) << 3 | m.yields << 5);
  out.u8(m.serial);
  out.u8(m.path.size());
  for (const auto host : m.path) out.u16(host);
}
void get(Reader& in, Grant& m) {
  const int flags = in.u8();
  m.lane = checked_lane(in, flags);
  m.standing = static_cast<Standing>(flags >> 3 & 3);
  m.yields = flags >> 5 & 1;
  m.serial = in.u8();
  const std::size_t length = in.u8();
  if (length > m.path.capacity()) return in.reject();
  for (std::size_t i = 0; i < length; ++i) m.path.push_back(in.u16());
}

void put(Writer& out, const Status& m) {
  out.u8(m.orders.size() | m.grants.size() << 3 | m.echo.has_value() << 6 | (m.alarm >= kAlarmStep) << 7);
  if (m.alarm >= kAlarmStep) out.u8(m.alarm / kAlarmStep);
  if (m.echo) put(out, *m.echo);
  put(out, m.holdings);
  put(out, m.offer);
  for (const auto& order : m.orders) put(out, order, m.holdings.newest);
  for (const auto& grant : m.grants) put(out, grant);
}
void get(Reader& in, Status& m) {
  const int flags = in.u8();
  const int orders = flags & 7;
  const int grants = flags >> 3 & 7;
  if (orders > kLanes || grants > kLanes) return in.reject();
  if (flags >> 7) m.alarm = in.u8() * kAlarmStep;
  if (flags >> 6 & 1) get(in, m.echo.emplace());
  get(in, m.holdings);
  get(in, m.offer);
  for (int i = 0; i < orders; ++i) get(in, m.orders.emplace_back(), m.holdings.newest);
  for (int i = 0; i < grants; ++i) get(in, m.grants.emplace_back());
}

void put(Writer& out, const RepairOrder& m) {
  out.u48(m.segment);
  out.u8(m.count);
  m.slack ? put_steps(out, *m.slack, kDecodeAgeStep) : out.u8(kNoAge);
  out.u8(m.lanes);
  out.u8(m.held);
}
void get(Reader& in, RepairOrder& m) {
  m = {.segment = in.u48(), .count = in.u8()};
  if (const int slack = in.u8(); slack != kNoAge) m.slack = slack * kDecodeAgeStep;
  m.lanes = in.u8();
  m.held = in.u8();
}

void put(Writer& out, const RepairRefusal& m) { out.u48(m.segment); }
void get(Reader& in, RepairRefusal& m) { m.segment = in.u48(); }

void put(Writer& out, const Missing& m) {
  out.u16(m.first);
  out.u8(m.count);
}
void get(Reader& in, Missing& m) { m = {.first = in.u16(), .count = in.u8()}; }

void put(Writer& out, const Wish& m) {
  out.u8(m.lane | m.urgent << 3);
  out.u8(m.bid);
}
void get(Reader& in, Wish& m) {
  const int flags = in.u8();
  m = {.lane = checked_lane(in, flags), .bid = in.u8(), .urgent = (flags >> 3 & 1) != 0};
}

void put(Writer& out, const Lead& m) {
  out.u8(m.lane);
  out.contact(m.contact);
  put_steps(out, m.age, kAgeStep);
  put_steps(out, m.round_trip, kAgeStep);
}
void get(Reader& in, Lead& m) {
  m = {.lane = checked_lane(in, in.u8()),
       .contact = in.contact(),
       .age = in.u8() * kAgeStep,
       .round_trip = in.u8() * kAgeStep};
}

void put(Writer& out, const Introduce& m) { out.u64(static_cast<std::uint64_t>(m.callee)); }
void get(Reader& in, Introduce& m) { m.callee = PeerId{in.u64()}; }

void put(Writer& out, const Introduction& m) { out.contact(m.caller); }
void get(Reader& in, Introduction& m) { m.caller = in.contact(); }

void put(Writer& out, const Probe& m) {
  out.u8(m.ping.has_value());
  out.u8(m.ping.value_or(0));
  std::ranges::fill(out.reserve(m.padding), 0);
}
void get(Reader& in, Probe& m) {
  const bool is_ping = in.u8() != 0;
  if (const std::uint8_t ping = in.u8(); is_ping) m.ping = ping;
  m.padding = in.bytes(in.remaining()).size();
}

void put(Writer& out, const ProbeReport& m) {
  out.u8(m.ping);
  put(out, m.echo);
}
void get(Reader& in, ProbeReport& m) {
  m.ping = in.u8();
  get(in, m.echo);
}

void put(Writer& /*out*/, const Goodbye& /*m*/) {}
void get(Reader& /*in*/, Goodbye& /*m*/) {}

void put(Writer& out, const Standby& m) {
  out.u8(m.lane | m.leaving << 3 | m.pulses << 4);
  out.contact(m.contact);
}
void get(Reader& in, Standby& m) {
  const std::uint8_t flags = in.u8();
  m = {.lane = checked_lane(in, flags & ~(8 | 16)),
       .leaving = (flags & 8) != 0,
       .contact = in.contact(),
       .pulses = (flags & 16) != 0};
}

void put(Writer& out, const Pass& m) {
  out.bytes(m.pass);
  out.u8(m.wants_yours | m.wants_key << 1);
}
void get(Reader& in, Pass& m) {
  in.copy_to(m.pass);
  const int flags = in.u8();
  m.wants_yours = (flags & 1) != 0;
  m.wants_key = (flags & 2) != 0;
}

void put(Writer& out, const PassKey& m) { out.bytes(m.certificate); }
void get(Reader& in, PassKey& m) { in.copy_to(m.certificate); }

// A first byte counts 256s of length from 1 up. With 0 there, no length follows.
constexpr std::size_t kLongestBody = 3 * 256 - 1;

template <typename T>
constexpr bool kRunsToEnd = std::is_same_v<T, Coded> || std::is_same_v<T, Probe>;

template <typename T>
void put_framed(Writer& out, const T& content) {
  const ByteSpan head = out.reserve(kRunsToEnd<T> ? 1 : 2);
  const std::size_t begin = out.size();
  put(out, content);
  head[0] = T::kKind;
  if constexpr (!kRunsToEnd<T>) {
    const std::size_t length = out.size() - begin;
    MIXCAST_CHECK(length <= kLongestBody);
    head[0] += (length / 256 + 1) * kKinds;
    head[1] = length % 256;
  }
}

template <typename... Ts>
constexpr bool kinds_are_distinct(std::type_identity<std::variant<Ts...>> /*messages*/) {
  return std::popcount(((std::uint64_t{1} << Ts::kKind) | ...)) == sizeof...(Ts);
}
static_assert(kinds_are_distinct(std::type_identity<Message>{}));

// Leaves an unknown kind unread.
template <typename... Ts>
void get_kind(Reader& body, Kind kind, Few<std::variant<Ts...>, kMaxMessages>& messages) {
  const auto runs_to_end = []<typename T>(const T&) { return kRunsToEnd<T>; };
  const bool has_room =
      messages.empty() || (messages.size() < kMaxMessages && !std::visit(runs_to_end, messages.back()));
  const auto take = [&]<typename T>(std::in_place_type_t<T> type) {
    has_room ? get(body, std::get<T>(messages.emplace_back(type))) : body.reject();
  };
  ((kind == Ts::kKind ? take(std::in_place_type<Ts>) : void()), ...);
}

}  // namespace

bool parse(ByteView plaintext, Packet& packet) {
  Reader in{plaintext};
  packet.stamp = in.u16();
  packet.messages.clear();
  while (in.remaining() > 0) {
    const std::size_t first = in.u8();
    Reader body{in.bytes(first < kKinds ? in.remaining() : (first / kKinds - 1) * 256 + in.u8())};
    get_kind(body, first % kKinds, packet.messages);
    if (!body.ok()) return false;
  }
  return in.ok();
}

void write(Writer& out, const Message& message) {
  std::visit([&](const auto& content) { put_framed(out, content); }, message);
}

void write_header(Writer& out, const SegmentHeader& header) {
  out.u48(header.id);
  out.u16(header.size);
  out.u16(header.born_ms);
  out.u8(header.first_lane | header.spares << 3 | header.small_rows << 6 | header.keyframe << 7);
}

SegmentHeader read_header(Reader& in) {
  SegmentHeader header{.id = in.u48(), .size = in.u16(), .born_ms = in.u16()};
  const int deal = in.u8();
  header.first_lane = checked_lane(in, deal);
  header.spares = deal >> 3 & kMaxSpares;
  header.small_rows = deal >> 6 & 1;
  header.keyframe = deal >> 7;
  return header;
}

}  // namespace mixcast::wire
