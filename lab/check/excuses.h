#pragma once

#include "lab/record/facts.h"

namespace mixcast::lab {

// Segments born this near to an outage of the origin are owed to nobody.
inline constexpr Duration kOriginGrace = 2s;

// Whether promise 3 excuses a segment born then.
bool is_excused(const RunFacts& facts, Duration born);

// The first moment from then on at which any tracker is up.
Duration tracker_up_from(const RunFacts& facts, Duration at);

// Whether the origin and a tracker were up for `length` in a row somewhere in `span`.
bool service_was_up(const RunFacts& facts, Span span, Duration length);

// Whether all of `span` lies outside overload, and outside outages and their aftermath.
bool is_calm(const RunFacts& facts, Span span);

}  // namespace mixcast::lab
