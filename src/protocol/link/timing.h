#pragma once

#include "base/units.h"

namespace mixcast::linking {

// No backoff: handshake datagrams are tiny and few, and a joiner is waiting.
inline constexpr Duration kResendInterval = 200ms;
// For each of a dial's three steps.
inline constexpr Duration kStepTimeout = 6 * kResendInterval;
inline constexpr int kKnocks = kStepTimeout / kResendInterval;
inline constexpr int kPunches = 3;
// An answer outlives the two steps that rest on it, so a dial never gets two different ones.
inline constexpr Duration kAnswerLifetime = 2 * kStepTimeout + kResendInterval;
// Time for a new link's peer to place an order, before another host of its site may have the slot.
inline constexpr Duration kTurn = 1200ms;

}  // namespace mixcast::linking
