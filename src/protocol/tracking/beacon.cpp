#include "protocol/tracking/beacon.h"

#include "base/node.h"

namespace mixcast {
namespace {

constexpr std::string_view kContext = "mixcast beacon";
// A bit that no number has. An event without a standby spends nothing on terms.
constexpr SegmentId kHasTerm = SegmentId{1} << 47;
// A bit that no delay has.
constexpr std::uint32_t kHasTickets = 1U << 31;

}  // namespace

Bytes signed_bytes(const Beacon& beacon) {
  Bytes bytes(29 + sizeof(ticket::PublicKeys));
  Writer out{bytes};
  out.u8(kProtocolVersion);
  write_beacon(out, beacon);
  return bytes;
}

void write_beacon(Writer& out, const Beacon& beacon) {
  out.u48(beacon.first_segment | (beacon.term != 0 ? kHasTerm : 0));
  out.u32(beacon.delay.value_or(0ms).count() | (beacon.tickets ? kHasTickets : 0));
  out.u64(static_cast<std::uint64_t>(beacon.origin));
  out.u48(beacon.end.value_or(0));
  if (beacon.term != 0) out.u32(beacon.term);
  if (!beacon.tickets) return;
  out.bytes(beacon.tickets->envelopes);
  out.bytes(beacon.tickets->passes);
}

Beacon read_beacon(Reader& in) {
  Beacon beacon{.first_segment = in.u48()};
  const std::uint32_t playback = in.u32();
  if (const Duration delay{playback & ~kHasTickets}; delay != 0ms) beacon.delay = delay;
  beacon.origin = PeerId{in.u64()};
  if (const SegmentId end = in.u48(); end != 0) beacon.end = end;
  if ((beacon.first_segment & kHasTerm) != 0) beacon.term = in.u32();
  beacon.first_segment &= ~kHasTerm;
  if ((playback & kHasTickets) != 0) {
    in.copy_to(beacon.tickets.emplace().envelopes);
    in.copy_to(beacon.tickets->passes);
  }
  return beacon;
}

SignedBeacon sign_beacon(const Crypto& crypto, const EventKey& key, const Beacon& beacon) {
  return {beacon, crypto.sign(key, kContext, signed_bytes(beacon))};
}

bool is_authentic(const Crypto& crypto, const ChannelId& channel, const SignedBeacon& held) {
  return crypto.verify(channel, kContext, signed_bytes(held.beacon), held.signature);
}

}  // namespace mixcast
