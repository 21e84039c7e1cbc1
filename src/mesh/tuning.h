#pragma once

#include "base/units.h"

// The numbers that trade delay against upload and stability. journal/tuning.md shows what moving them does.
namespace mixcast::tuning {

// Timers are checked at this pace. Packets are forwarded at once, never on a tick.
inline constexpr Duration kTick = 20ms;

// Liveness.
inline constexpr Duration kStatusPeriod = 250ms;      // Between neighbors that have an order between them.
inline constexpr Duration kIdleStatusPeriod = 600ms;  // Between others.
inline constexpr Duration kKeepalive = 40ms;          // A supplier is never quiet for longer,
inline constexpr Duration kSupplierSilence = 105ms;   // so one that is has failed.
inline constexpr Duration kLease = 1200ms;            // A silent receiver loses its places,
inline constexpr Duration kLinkTimeout = 2000ms;      // and then its link.

// Shares of an uplink that standing orders may take. The rest is for keyframes and repair.
inline constexpr double kBookable = 0.82;
inline constexpr double kUrgentBookable = 0.92;
inline constexpr double kOverbooked = 1;

inline constexpr Duration kEvictedLag = 40ms;
inline constexpr double kOriginBookable = 0.87;
inline constexpr double kOriginUrgentBookable = 0.92;
// Hosts that a viewer serves. With its own suppliers, they leave two of its 20 seats free for changes.
inline constexpr int kReceivers = 11;
inline constexpr int kUrgentReceivers = 12;

// The auction.
inline constexpr double kOutbid = 1.3;       // A newcomer must bid this much more than whom it displaces.
inline constexpr int kOffLaneHandicap = 12;  // Off a bid for any lane but the supplier's home lane.
inline constexpr double kFarHandicap = 0.7;  // Off a bid at the origin, for each ms of round trip.
inline constexpr Duration kEvictionGrace = 800ms;
inline constexpr Duration kOffLanePenalty = 10ms;  // Added to the offered age, to keep lanes apart.
inline constexpr Duration kLoadPenalty = 32ms;     // Added at full load: a keyframe queues for longer there.
inline constexpr Duration kHeadStart = 16ms;  // Of the highest bidder over the lowest, in the send queue.

// Choosing suppliers.
inline constexpr Duration kSwitchMargin = 34ms;
inline constexpr Duration kSwitchRest = 300ms;  // A lane that has a supplier moves no more often.
inline constexpr Duration kCrowdedPenalty = 100ms;
inline constexpr Duration kSharingPenalty = 18ms;
inline constexpr Duration kStrandedWait = 600ms;  // For a break further up the lane to be mended.
inline constexpr int kRepairSeats = 4;
inline constexpr Duration kSpeculation = 350ms;
inline constexpr Duration kSearchPeriod = 3000ms;
inline constexpr int kEagerSearches = 5;  // A joiner has taken the first suppliers that it met.
inline constexpr Duration kEagerSearchPeriod = 300ms;
inline constexpr int kDials = 2;
inline constexpr int kUrgentDials = 3;
inline constexpr Duration kSlackStep = 3ms;
inline constexpr int kFewestNeighbors = 12;
inline constexpr int kEnoughNeighbors = 16;

// Repair begins when a lane's packet is this much later than usual, and the lane has also been still this
// long.
inline constexpr Duration kLateMargin = 70ms;
inline constexpr Duration kStillMargin = 40ms;
inline constexpr Duration kRepairMargin = 50ms;  // Then a repair order is given up, and placed elsewhere.

// One spare packet is dealt for this many blocks. Only large segments get any: they nearly always lose a
// packet.
inline constexpr int kBlocksPerSpare = 30;

inline constexpr int kPlayingBid = 20;
inline constexpr double kGuessedLanes = 4;
inline constexpr Duration kStall = 75ms;
inline constexpr Duration kTremor = 100ms;
inline constexpr int kTremorFade = 12;
inline constexpr Duration kFalseAlarmSlack = 20ms;
inline constexpr Duration kLeafPatience = 120ms;
inline constexpr Duration kDry = 300ms;
inline constexpr Duration kAgeRise = 3ms;
inline constexpr Duration kMovePeriod = 600ms;
inline constexpr double kReserve = 0;
inline constexpr double kReserveFall = 60;
inline constexpr int kPatientLanes = 0;
inline constexpr Duration kPatience = 3000ms;
inline constexpr Duration kLongWait = 6000ms;
inline constexpr Duration kStartHold = 350ms;
inline constexpr Duration kQuickStart = 1380ms;
// A joiner fetches the last keyframe if it is younger than this. Otherwise it waits for the next.
inline constexpr Duration kJoinLookback = 650ms;

}  // namespace mixcast::tuning
