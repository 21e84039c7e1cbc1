#pragma once

#include "lab/scenario/scenario.h"

namespace mixcast::lab {

// What one copy of the stream takes of a link at its highest rate, with the headers of its packets.
Rate wire_rate(const StreamShape& stream);

// The narrowest downlink, less its hiccups and control traffic, as a multiple of wire_rate().
double least_downlink(const Scenario& scenario);

// The lowest that reachable honest upload ever gets, as a multiple of what the running viewers need.
// Loss, hiccups and control traffic are taken off each uplink.
// It rehearses the timeline, taking ranked victims to be those with the strongest uplinks, and again taking
// those without NAT first: where others depend on them, they are the ones that upload most.
double least_supply(const Scenario& scenario);

}  // namespace mixcast::lab
