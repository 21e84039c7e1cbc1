#pragma once

#include "base/term.h"

// Which segment numbers an origin may use. The event clock limits them, so that a restart needs only the
// clock to begin above all earlier runs. The archive never takes a term or a time from a number.
//
// In term 0 the limit is the clock's milliseconds. For other terms the clock is cut into periods of 25 hours.
// A term has one range of kTermSpan numbers in each period, and its limit there is the milliseconds since the
// period began. The next term's range follows it, and its own next range lies 48 further on. So a server that
// has missed some failovers numbers its next day's event above theirs.
namespace mixcast {

// The highest number that a run of that term may have used by then. A run begins with it.
[[nodiscard]] SegmentId number_limit(EventTime time, Term term);
// The earliest time at which that limit reaches `number`.
[[nodiscard]] EventTime limit_reaches(SegmentId number, Term term);
// Whether a run that has come to this number must jump to its term's present range. That takes days.
[[nodiscard]] bool is_at_end_of_range(SegmentId number, Term term);

}  // namespace mixcast
