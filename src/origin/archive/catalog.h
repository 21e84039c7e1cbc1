#pragma once

#include "origin/archive/index.h"
#include "origin/archive/notes.h"

namespace mixcast {

// Which event a run belongs to is decided once, before its first segment is stored, and each of its records
// says so. An empty file ORDINAL-ID-FIRST-TERM-BIRTH.run says the same, and outlasts the records.

// After this long without input, nobody is still waiting, and the next input begins another event.
inline constexpr Duration kLongestBreak = 30min;

struct RunNote {
  RunId run;
  EventTime began;  // In whole milliseconds.

  auto operator<=>(const RunNote&) const = default;
};

// Once the run's first segment is durable. It is not synced, so that a failover does not wait for it.
Result<> write_run_note(const Path& folder, const RunNote& note);
[[nodiscard]] std::set<RunNote> read_run_notes(const Path& folder);

// For the run that begins with `first`. It continues the newest event in the folder, unless that was ended or
// has been silent for kLongestBreak. Otherwise it begins one, with the highest known ordinal plus one.
Result<EventId> choose_event(const Path& folder, const Segment& first);

}  // namespace mixcast
