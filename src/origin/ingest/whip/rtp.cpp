#include "origin/ingest/whip/rtp.h"

#include "protocol/webrtc/network_order.h"

namespace mixcast::ingest::whip {
namespace {

using rtc::read_be16;
using rtc::read_be32;

constexpr std::uint16_t kOneByteExtensions = 0xbede;  // RFC 8285
constexpr std::size_t kMostWaiting = 8192;
constexpr std::int64_t kFurthestAsked = 2048;  // No sender keeps more.
constexpr std::size_t kMostAskedAtOnce = 200;
constexpr std::int64_t kAskedBeforeFirst = 32;
constexpr Duration kAskAgain = 100ms;

std::optional<std::uint16_t> find_number(ByteView extensions, int id) {
  for (Reader in{extensions}; in.remaining() > 0;) {
    const int head = in.u8();
    if (head == 0) continue;
    Reader value{in.bytes((head & 15) + 1)};
    if (head >> 4 == id && id != 0 && value.remaining() >= 2) return read_be16(value);
  }
  return std::nullopt;
}

}  // namespace

std::optional<RtpPacket> parse_rtp(ByteView bytes, int transport_number_id) {
  Reader in{bytes};
  const int flags = in.u8();
  const int type = in.u8();
  RtpPacket packet{type & 0x7f, type > 0x7f, read_be16(in), read_be32(in), read_be32(in)};
  in.bytes(std::size_t{4} * (flags & 15));  // Contributing sources.
  if ((flags & 0x10) != 0) {
    const bool is_short_form = read_be16(in) == kOneByteExtensions;
    const ByteView extensions = in.bytes(std::size_t{4} * read_be16(in));
    if (is_short_form) packet.transport_number = find_number(extensions, transport_number_id);
  }
  if (!in.ok() || flags >> 6 != 2) return std::nullopt;
  const std::size_t padding = (flags & 0x20) != 0 ? bytes.back() : 0;
  if (padding > in.remaining()) return std::nullopt;
  const ByteView payload = in.bytes(in.remaining() - padding);
  packet.payload.assign(payload.begin(), payload.end());
  return packet;
}

std::optional<RtpPacket> unwrap_rtx(RtpPacket packet) {
  if (packet.payload.size() < 2) return std::nullopt;
  packet.sequence = packet.payload[0] << 8 | packet.payload[1];
  packet.payload.erase(packet.payload.begin(), packet.payload.begin() + 2);
  return packet;
}

void RtpQueue::add(Instant now, RtpPacket packet) {
  const std::int64_t lowest = waiting_.empty() ? packet.sequence : waiting_.begin()->first;
  const std::int64_t number = extend(packet.sequence, next_.value_or(lowest));
  if (number >= next_.value_or(number) && !waiting_.contains(number))
    waiting_[number] = Arrival{now, std::move(packet)};
}

bool RtpQueue::has_the_first() const {
  for (const auto& [number, arrival] : waiting_) {
    if (arrival.packet.timestamp != waiting_.begin()->second.packet.timestamp) break;
    if (arrival.packet.may_begin) return true;
  }
  return false;
}

std::optional<RtpPacket> RtpQueue::poll(Instant now) {
  if (waiting_.empty()) return std::nullopt;
  const auto first = waiting_.begin();
  const bool is_next = next_ ? first->first == next_ : has_the_first();
  if (!is_next && now < first->second.at + patience_ && waiting_.size() < kMostWaiting) return std::nullopt;
  RtpPacket packet = std::move(first->second.packet);
  packet.follows_loss = !is_next;
  next_ = first->first + 1;
  asked_.erase(asked_.begin(), asked_.upper_bound(first->first));
  waiting_.erase(first);
  return packet;
}

std::vector<std::uint16_t> RtpQueue::poll_missing(Instant now) {
  std::vector<std::uint16_t> missing;
  if (waiting_.empty()) return missing;
  const std::int64_t from =
      next_ ? *next_ : waiting_.begin()->first - (has_the_first() ? 0 : kAskedBeforeFirst);
  const std::int64_t to = std::min(waiting_.rbegin()->first, from + kFurthestAsked);
  for (std::int64_t number = from; number < to && missing.size() < kMostAskedAtOnce; ++number) {
    if (waiting_.contains(number)) continue;
    Instant& asked = asked_.try_emplace(number, kLongAgo).first->second;
    if (now < asked + kAskAgain) continue;
    asked = now;
    missing.push_back(number);
  }
  return missing;
}

}  // namespace mixcast::ingest::whip
