#pragma once

#include "lab/record/facts.h"
#include "lab/record/publications.h"

namespace mixcast::lab {

// Segments born this near to an outage of the origin are owed to nobody.
inline constexpr Duration kOriginGrace = 2s;

// Whether promise 3 excuses a segment.
bool is_excused(const RunFacts& facts, const Publication& segment);

// The births that it excuses for all viewers,
std::vector<Span> excused_births(const RunFacts& facts);
// and for one whose downlink narrows at that time.
Span excused_by_narrowing(const RunFacts& facts, Duration at);

// The first moment from then on at which any tracker is up.
Duration tracker_up_from(const RunFacts& facts, Duration at);

// The times without the origin or without any tracker, in order of their beginning.
std::vector<Span> service_outages(const RunFacts& facts);

// How much of `span` lies in the overload and the 15 s after it.
Duration overloaded_time(const RunFacts& facts, Span span);

// Whether all of `span` lies outside overload, and outside outages and their aftermath.
bool is_calm(const RunFacts& facts, Span span);

}  // namespace mixcast::lab
