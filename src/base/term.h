#pragma once

#include "base/ids.h"
#include "base/units.h"

namespace mixcast {

// Rises with each election of an event's origin. Zero is an event that has never had a standby.
//
// An origin that is cut off may go on numbering while another is elected. So each term's numbers run further
// ahead of the event clock than the last one's: by more than that origin could use in a month.
using Term = std::uint32_t;

inline constexpr SegmentId kTermSpan = 100'000'000;
inline constexpr Term kLastTerm = 1'000'000;
// Three years, so that an elected origin's number can never be taken for a time.
inline constexpr SegmentId kElectedLead = 1'000 * kTermSpan;
inline constexpr Duration kLongestWait = 1h;

constexpr SegmentId lead_of(Term term) { return term == 0 ? 0 : kElectedLead + term * kTermSpan; }
// The highest number that a term may have used by then, and the reverse.
constexpr SegmentId number_at(EventTime time, Term term) {
  return time.time_since_epoch() / 1ms + lead_of(term);
}
constexpr EventTime time_of(SegmentId number, Term term) { return EventTime{(number - lead_of(term)) * 1ms}; }

// The lowest term in which a segment born then can have got that number. A run's first segments may have
// waited for it.
constexpr Term term_of(SegmentId number, EventTime born) {
  const SegmentId lead = number - number_at(born + kLongestWait, 0);
  if (lead < kElectedLead / 2) return 0;
  return lead <= lead_of(1) ? 1 : static_cast<Term>((lead - kElectedLead + kTermSpan - 1) / kTermSpan);
}

// Whether a takeover lies between two numbers.
constexpr bool is_new_term(SegmentId before, SegmentId after) { return after - before >= kTermSpan / 2; }

static_assert(2 * number_at(EventTime{24h * 365 * 200}, kLastTerm) < SegmentId{1} << 48,
              "editions fit 48 bits");

}  // namespace mixcast
