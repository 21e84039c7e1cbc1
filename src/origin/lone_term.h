#pragma once

#include "origin/archive/high_water.h"
#include "origin/failover/heartbeat.h"

// Each range of segment numbers belongs to one server's terms (protocol/tracking/numbering.h). A server that
// runs without its partners keeps to its own, since it cannot know how many terms they have had meanwhile.
namespace mixcast {

// For a server with partners. Durable when it returns.
Result<> store_rank(const Path& data, const standby::State& own);

// The term for a run without partners. That is the last that it knows of while the period lasts, since no
// later term has had that range yet. Afterwards it is one of its own, which this disk will seal.
Result<Term> claim_lone_term(const Path& data, const HighWater& known, EventTime now);

}  // namespace mixcast
