#pragma once

#include "base/term.h"

// How the versions that wrote formats 1 to 3 numbered segments: by the event clock's milliseconds, plus a
// lead for the term. Only the converter (old_formats.h) goes by it.
namespace mixcast {

constexpr SegmentId lead_of(Term term) { return term == 0 ? 0 : (1'000 + term) * kTermSpan; }

// The highest number that a term may have used by then, and the reverse.
constexpr SegmentId number_at(EventTime time, Term term) {
  return time.time_since_epoch() / 1ms + lead_of(term);
}
constexpr EventTime time_of(SegmentId number, Term term) { return EventTime{(number - lead_of(term)) * 1ms}; }

// The lowest term in which a segment born then can have got that number. A run's first segments may have
// waited an hour for it.
constexpr Term term_of(SegmentId number, EventTime born) {
  const SegmentId lead = number - number_at(born + 1h, 0);
  if (lead < lead_of(1) / 2) return 0;
  return lead <= lead_of(1) ? 1 : 2 + static_cast<Term>((lead - lead_of(1) - 1) / kTermSpan);
}

}  // namespace mixcast
