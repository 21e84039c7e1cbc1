#pragma once

#include "base/segment.h"
#include "protocol/mesh/rules.h"

// The numbers that several parts share. journal/tuning.md shows what moving them does.
namespace mixcast::tuning {

// Timers are checked at this pace. Packets are forwarded at once, never on a tick.
inline constexpr Duration kTick = 20ms;

// Liveness.
inline constexpr Duration kStatusPeriod = 250ms;      // Between neighbors that have an order between them.
inline constexpr Duration kIdleStatusPeriod = 600ms;  // Between others.
inline constexpr Duration kKeepalive = 45ms;          // A supplier is never quiet for longer.
inline constexpr Duration kPulse = 5ms;  // A root that pulses sends at each tick, unless it has within this.
inline constexpr Duration kLease = 1200ms;          // A silent receiver loses its places,
inline constexpr Duration kLinkTimeout = 4000ms;    // and then its link.
inline constexpr Duration kLongestHiccup = 2000ms;  // For which a buffer may hold a datagram back.

// The lanes have until this age to bring a segment. A lane that is later is offered to nobody, a push that
// has waited so long is dropped, and a repair is due by then even if playback is not.
inline constexpr Duration kLiveAge = 900ms;
// Up to this age, a segment is still worth passing on down a lane.
inline constexpr Duration kStillLive = kLiveAge * 5 / 9;
// Time to order a repair, and to order it again elsewhere.
inline constexpr Duration kTwoTries = 250ms;
// One that is due within this time *presses*: it may go ahead of live packets.
inline constexpr Duration kLastTry = 100ms;
// A segment is fetched and taken for this long past a viewer's deadline, which is when it would be skipped.
inline constexpr Duration kOverdue = 350ms;

// Shares of an uplink that standing orders may take. The rest is for keyframes and repair.
inline constexpr double kBookable = 0.78;
inline constexpr double kUrgentBookable = 0.92;
// Hosts that a viewer serves. With its own suppliers, they leave two of its seats free for changes.
inline constexpr int kReceivers = 11;
inline constexpr int kUrgentReceivers = 12;

// The auction.
inline constexpr int kPlayingBid = 20;  // Added to all its bids, so that joiners displace each other first.
inline constexpr int kRelayBid = kPlayingBid + 35;  // Of one that could pass a lane on to several.
inline constexpr double kOutbid = 1.45;  // A newcomer must bid this much more than whom it displaces.
inline constexpr Duration kEvictionGrace = 800ms;
inline constexpr Duration kSuccession = 750ms;  // By then a failed root has been replaced.

// Each further lane from one neighbor counts as this much later: it queues there, and fails with the others.
inline constexpr Duration kSharingPenalty = 10ms;
inline constexpr int kWindowedRoom = 8;  // Repair on offer over a windowed path: what a new window holds.

// Finding neighbors.
inline constexpr int kFewestNeighbors = 12;
inline constexpr Duration kSearchPeriod = 4000ms;
// For a first picture. From then on a joiner tries harder, in time to spare itself a retry.
inline constexpr Duration kLongWait = 2000ms;

}  // namespace mixcast::tuning
