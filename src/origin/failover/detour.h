#pragma once

#include <map>

#include "origin/failover/clearance.h"
#include "origin/failover/copy_messages.h"

namespace mixcast::standby {

// Such datagrams pass for heartbeats on the mesh's port.
inline constexpr std::uint8_t kDetourMark = 0x80;
constexpr bool is_detour(ByteView datagram) {
  return datagram.size() > 1 && datagram[0] == kHeartbeatType && datagram[1] == kDetourMark;
}

// Brings new segments to a partner over the mesh's port, while the link for copies is down or stalls. They go
// in sealed pieces, again and again until the partner's heartbeats show that it has them.
class Detour {
 public:
  Detour(const EventKey& event, MemberId self) : key_(partner_key(event, "detours")), self_(self) {}

  // For the origin, whose segments wait.
  void advance(Instant now, const std::deque<Clearance::Waiting>& waiting, std::span<const Partner> partners);
  [[nodiscard]] std::optional<Transmit> poll_transmit(ByteSpan buffer);

  // For its partner.
  void handle_datagram(ByteView datagram, std::span<const Partner> partners);
  // A segment that is whole, and follows one of `taken`.
  [[nodiscard]] std::optional<Copy> poll_copy(const Numbers& taken);

 private:
  void send(const Segment& segment, const Address& to);
  [[nodiscard]] Key key_of(MemberId sender) const;

  Key key_;
  MemberId self_;
  std::uint64_t sealed_ = 0;
  std::map<Address, std::map<SegmentId, Instant>> sent_;
  std::deque<std::pair<Address, Bytes>> outbox_;
  std::map<SegmentId, std::vector<Bytes>> pieces_;
  std::map<SegmentId, Copy> whole_;
};

}  // namespace mixcast::standby
