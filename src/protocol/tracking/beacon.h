#pragma once

#include <optional>

#include "base/crypto/crypto.h"
#include "protocol/ticket/keys.h"
#include "protocol/tracking/numbering.h"

namespace mixcast {

// What the origin has signed about its present run.
struct Beacon {
  SegmentId first_segment = 0;
  std::optional<Duration> delay;  // At which all play in step. None: each viewer chooses its own.
  PeerId origin{};
  std::optional<SegmentId> end;  // Once the event is over: one past its last segment.
  Term term = 0;
  std::optional<ticket::PublicKeys> tickets;  // Watching needs one.

  bool operator==(const Beacon&) const = default;
};

struct SignedBeacon {
  Beacon beacon;
  Signature signature{};
};

// Orders beacons: a later run is newer, and so is a run's end. 0 stands for no beacon.
using Edition = std::int64_t;

constexpr Edition edition_of(const Beacon& beacon) { return 2 * beacon.first_segment + (beacon.end ? 1 : 0); }
constexpr Edition edition_of(const std::optional<SignedBeacon>& held) {
  return held ? edition_of(held->beacon) : 0;
}
constexpr bool has_ended(Edition edition) { return edition % 2 == 1; }
// The first segment of an edition's run.
constexpr SegmentId run_of(Edition edition) { return edition / 2; }

// A time that the event clock has reached.
inline EventTime proved_by(const Beacon& beacon) {
  return limit_reaches(beacon.end.value_or(beacon.first_segment), beacon.term);
}

void write_beacon(Writer& out, const Beacon& beacon);
[[nodiscard]] Beacon read_beacon(Reader& in);

// What its signature covers.
[[nodiscard]] Bytes signed_bytes(const Beacon& beacon);
[[nodiscard]] SignedBeacon sign_beacon(const Crypto& crypto, const EventKey& key, const Beacon& beacon);
[[nodiscard]] bool is_authentic(const Crypto& crypto, const ChannelId& channel, const SignedBeacon& held);

}  // namespace mixcast
