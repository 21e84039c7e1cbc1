#pragma once

#include <optional>

#include "crypto/crypto.h"
#include "standby/record.h"

namespace mixcast::standby {

enum class Role : std::uint8_t {
  kStandby,
  kElected,  // It has won, and gives its predecessor a moment to say where it stopped.
  kActing,
  kDeposed,  // It has lost, and is storing its last segments.
  kEnded,    // It has ended the event.
};

// What a member says of itself.
struct State {
  Role role = Role::kStandby;
  Term term = 0;          // Its latest.
  SegmentId last = 0;     // That term's last number, once it will use no more.
  Term highest_term = 0;  // Of all that it knows of.
  Duration input_silence{};
  bool ready = false;  // It could take over now, with video.
  bool catching_up = false;
  bool wants_end = false;  // The organizer has ended the event here.
  MemberId successor{};    // It asks this one to take over.

  bool operator==(const State&) const = default;
};

// Members question each other on the mesh's own UDP port. Question and answer are alike, and as long.
struct Heartbeat {
  bool answer = false;
  std::uint64_t stamp = 0;  // An answer echoes it, and so proves that it is fresh.
  MemberId sender{};
  std::uint64_t serial = 0;
  Term end_term = 0;  // From `mixcast handover`: this term should end.
  State state;
};

constexpr std::uint8_t kHeartbeatType = 0xf0;
constexpr bool is_heartbeat(ByteView datagram) { return !datagram.empty() && datagram[0] == kHeartbeatType; }

// Whoever holds the event's key is a partner.
[[nodiscard]] Key partner_key(const EventKey& event, std::string_view purpose);

// Returns the datagram's size.
[[nodiscard]] std::size_t encode(const Key& key, const Heartbeat& heartbeat, ByteSpan buffer);
// Nothing if it is malformed or forged.
[[nodiscard]] std::optional<Heartbeat> decode(const Key& key, ByteView datagram);

}  // namespace mixcast::standby
