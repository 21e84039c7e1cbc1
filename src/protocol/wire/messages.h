#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <boost/container/static_vector.hpp>
#include <optional>
#include <string_view>
#include <variant>

#include "base/bytes.h"
#include "base/units.h"

// What neighbors say to each other inside a link. docs/spec/protocol.md has the encoding and the rules.
namespace mixcast::wire {

template <typename T, std::size_t kCapacity>
using Few = boost::container::static_vector<T, kCapacity>;

// A message's number on the wire. Numbers are never used again, since older hosts skip only those that they
// do not know.
using Kind = std::uint8_t;
inline constexpr int kKinds = 64;

// The stream's packets are dealt in turn over this many lanes, each of which is ordered by itself.
inline constexpr int kLanes = 6;
using Lane = int;
using LaneSet = std::uint8_t;  // One bit for each.
constexpr LaneSet only(Lane lane) { return 1U << lane; }
constexpr bool contains(LaneSet lanes, Lane lane) { return (lanes & only(lane)) != 0; }

// The sender's clock in steps of 256 us. It wraps every 16.8 s.
using Stamp = std::uint16_t;
inline constexpr Duration kStampStep = 256us;
constexpr Stamp stamp_of(Instant time) { return static_cast<Stamp>(time.time_since_epoch().count() >> 8); }
constexpr Duration between(Stamp earlier, Stamp later) {
  return static_cast<Stamp>(later - earlier) * kStampStep;
}

// What a lane is worth to a receiver: about ten for each neighbor that it can pass the lane on to.
using Bid = std::uint8_t;
// No bid counts for more, so a boaster cannot displace a receiver that is nearly as strong as any can be.
inline constexpr Bid kHighestBid = 160;

inline constexpr SegmentId kNoEnd = (SegmentId{1} << 48) - 1;

// Unproven until the segment is verified or a seal is checked. Both signatures cover it.
struct SegmentHeader {
  SegmentId id = 0;
  std::uint16_t size = 0;       // Bytes of media. An empty segment ends the event.
  std::uint16_t born_ms = 0;    // The low bits of its birth on the event clock.
  std::uint8_t first_lane = 0;  // Where the deal of its packets begins.
  std::uint8_t spares = 0;      // Packets dealt beyond its number of blocks.
  bool keyframe = false;
  bool small_rows = false;  // For browsers. They cost native viewers 2% more bytes.

  bool operator==(const SegmentHeader&) const = default;
};
inline constexpr std::size_t kSegmentHeaderBytes = 11;
inline constexpr int kMaxSpares = 7;

// A seal's first byte is a position in a binary tree. A signature follows, and one node for each level above
// it.
inline constexpr std::size_t kTreeNodeBytes = 8;
constexpr std::size_t seal_bytes(unsigned position) {
  return 1 + 64 + kTreeNodeBytes * std::bit_width(position / 2);
}

// What has held a packet up on its way, beside queues. For reports, and for vouching.
enum class Holdup : std::uint8_t {
  kNone,
  kLoss,     // It replaces a lost packet.
  kRank,     // A sender lacked the lane's packet, and had to decode first.
  kRepair,   // It was ordered as a repair.
  kBacklog,  // The standing order came later than the segment.
};

struct Coded {
  static constexpr Kind kKind = 0;
  SegmentHeader header;
  std::optional<Lane> lane;  // None if it answers a repair order.
  bool verified = false;     // Its sender had verified the segment, and so answers for this packet.
  Holdup holdup = Holdup::kNone;
  ByteView seal;  // If not empty: proof that the origin dealt this very row.
  ByteView row;
};

// The newest datagram that came from the neighbor. It yields the round trip, and the delay one way.
struct Echo {
  Stamp sent = 0;
  Stamp received = 0;
  std::uint8_t lost = 0;  // The low bits of how many before it have not come, as in RTCP.
};

// The verified segments: a bit for each of the 64 numbers up to `newest`, and runs of older ones.
struct Holdings {
  // Counted back from `newest`, so `first` is the greater.
  struct Run {
    std::uint16_t first = 0;
    std::uint16_t last = 0;
  };
  static constexpr std::size_t kRuns = 3;

  SegmentId newest = 0;
  std::uint64_t bits = 0;           // Bit i stands for newest - i.
  std::uint8_t since_keyframe = 0;  // newest minus the newest keyframe; 255 if there is none so near.
  Few<Run, kRuns> runs;

  [[nodiscard]] bool has(SegmentId id) const {
    const SegmentId behind = newest - id;
    if (behind < 64) return behind >= 0 && (bits >> behind & 1);
    return std::ranges::any_of(runs,
                               [&](const Run& run) { return run.last <= behind && behind <= run.first; });
  }
};

inline constexpr Duration kRoomSpan = 200ms;

// What the sender of a Status could do for its receiver.
// Who brings a lane into a host's LAN: see Lan.
struct Importer {
  static constexpr int kTop = 127;

  std::uint8_t rank = 0;  // None while the lane has no supplier.
  bool is_self = false;
};

struct Offer {
  struct LaneOffer {
    std::optional<Duration> age;  // Of the lane's packets as they would leave. None: not for you.
    Bid price = 0;                // The least bid that gets a place; 0 if a place is free.

    [[nodiscard]] bool affordable(Bid bid) const { return bid >= price && price < UINT8_MAX; }
  };
  std::array<LaneOffer, kLanes> lanes;
  bool captive = false;     // Its NAT lets it reach open hosts only.
  bool isolated = false;    // And it has found none of those.
  bool full = false;        // Its downlink is. It wants no backlog that it has not asked for by count.
  bool cheated = false;     // It has lately met a cheat itself.
  bool plays = false;       // So its repair orders have deadlines.
  bool overflowed = false;  // These two are about what comes to it over this link: see OverflowDetector.
  bool path_has_room = false;
  std::uint8_t room = 0;         // Free places.
  std::uint8_t urgent_room = 0;  // Free places for urgent orders.
  std::uint8_t repair_room = 0;  // Packets of repair that it could send within kRoomSpan.
  Duration packet_time{};        // How long one full packet takes on its uplink. Zero if it has none.
  Rate stream_rate;              // So that a joiner can book its uplink before it has verified anything.
  Duration interval{};    // Between segments, so that a joiner can tell how old an advertised keyframe is.
  Duration decode_age{};  // When it typically has a segment verified.
  Duration peak_age{};    // And at the latest, lately. Zero if it does not play.
  std::optional<std::array<Importer, kLanes>> importers;  // Only for a mate.
};

// "For each packet of this lane that reaches you, push me a mix of all that you hold of that segment."
struct StandingOrder {
  Lane lane = 0;
  std::uint8_t serial =
      0;  // A new serial is a new order. Only `bid`, `lean` and `until` change under one serial.
  Bid bid = 0;
  bool urgent = false;  // The receiver has no other supplier.
  bool sealed = false;  // No mixes of unverified rows: sealed rows as they came, or else wait until verified.
  bool lean = false;    // No spares.
  SegmentId from = 0;   // 0: whatever comes next.
  SegmentId until = kNoEnd;  // Exclusive.

  [[nodiscard]] bool covers(SegmentId id) const { return from <= id && id < until; }
};

using Orders = Few<StandingOrder, kLanes>;

enum class Standing : std::uint8_t {
  kGranted,
  kCrowded,  // Served, but please find another supplier.
  kEvicted,  // Served only for a moment more.
  kRefused,
};
constexpr std::string_view name_of(Standing standing) {
  return std::array{"granted", "crowded", "evicted", "refused"}[static_cast<std::size_t>(standing)];
}

// The hosts that a lane has passed through, by 16 bits of their ids, from the origin's receiver on.
using Path = Few<std::uint16_t, 16>;

struct Grant {
  Lane lane = 0;
  std::uint8_t serial = 0;
  Standing standing = Standing::kRefused;
  Path path;
  bool yields = false;  // "Others need the path between us. Take it elsewhere if you can."
};

// The whole of the sender's state toward one neighbor. Each replaces the last, so a lost one costs only time.
struct Status {
  static constexpr Kind kKind = 1;
  std::optional<Echo> echo;
  Holdings holdings;
  Offer offer;
  Orders orders;
  Few<Grant, kLanes> grants;
  Duration alarm{};  // How much longer its sender will be wary of poison.
};
inline constexpr Duration kAlarmStep = 4s;

// "Push me `count` packets of this segment, or all its blocks if they are fewer, once you have verified it."
struct RepairOrder {
  static constexpr Kind kKind = 2;
  SegmentId segment = 0;
  std::uint8_t count = 0;
  std::optional<Duration> slack;  // Until it is due. None from a joiner: "when nothing else waits".
  // "Or sooner: one for each packet beyond `held` that reaches you in these lanes."
  LaneSet lanes = 0;
  std::uint8_t held = 0;
};
struct RepairRefusal {
  static constexpr Kind kKind = 3;
  SegmentId segment = 0;
};

// These datagrams never came, by the low bits of the link's counter. Coded packets among them are replaced.
struct Missing {
  static constexpr Kind kKind = 4;
  std::uint16_t first = 0;
  std::uint8_t count = 0;
};

// "Which of your neighbors would give me this lane?"
struct Wish {
  static constexpr Kind kKind = 5;
  Lane lane = 0;
  Bid bid = 0;
  bool urgent = false;
};
struct Lead {
  static constexpr Kind kKind = 6;
  Lane lane = 0;
  Contact contact;
  Duration age{};         // That it offers.
  Duration round_trip{};  // Between it and the lead's sender.
};
// "Tell this neighbor of yours that I am dialing it."
struct Introduce {
  static constexpr Kind kKind = 7;
  PeerId callee{};
};
struct Introduction {
  static constexpr Kind kKind = 8;
  Contact caller;
};

// For measuring the sender's uplink: a ping, which is answered at once, or else padding.
struct Probe {
  static constexpr Kind kKind = 9;
  std::optional<std::uint8_t> ping;
  std::size_t padding = 0;
};
struct ProbeReport {
  static constexpr Kind kKind = 10;
  std::uint8_t ping = 0;
  Echo echo;
};

struct Goodbye {
  static constexpr Kind kKind = 11;
};

// From a root, to the origin and its own receivers: "If I fail, this receiver of mine takes over the lane."
struct Standby {
  static constexpr Kind kKind = 13;
  Lane lane = 0;
  bool leaving = false;  // "It does so now."
  Contact contact;
  bool pulses = false;  // "Until I say otherwise, you hear from me at every tick."
};

// In an event with tickets: a tracker's word that the sender holds one.
struct Pass {
  static constexpr Kind kKind = 48;
  std::array<std::uint8_t, 84> pass{};
  bool wants_yours = false;
  bool wants_key = false;  // With your pass, which I could not verify.
};

// The certificate of the key that has signed the sender's pass, for a neighbor that may not know it.
struct PassKey {
  static constexpr Kind kKind = 49;
  std::array<std::uint8_t, 108> certificate{};
};

using Message = std::variant<Coded, Status, Pass, PassKey, RepairOrder, RepairRefusal, Missing, Wish, Lead,
                             Introduce, Introduction, Probe, ProbeReport, Goodbye, Standby>;

}  // namespace mixcast::wire
