#pragma once

#include <functional>
#include <map>

#include "origin/archive/event_number.h"
#include "origin/archive/index.h"
#include "origin/archive/notes.h"

namespace mixcast {

// After this long without input, the next input begins another run. Before format 5 it began another event
// too, unless the API had given that an id.
inline constexpr Duration kLongestBreak = 30min;
// Input that nobody has published waits this long for an election.
inline constexpr Duration kLongestKept = 2min;
// Two servers with the same input usually date a frame less differently than this.
inline constexpr Duration kDatingDoubt = 1s;

// Each record names its run and event. An empty file ORDINAL-ID-FIRST-TERM-BIRTH.run says the same, and
// outlasts the records. With -FROM-BIRTH.moved in place of .run, it gives the rest of that run to a later
// event than its records name (missed_ends.h).
struct RunNote {
  RunId run;
  EventTime began;  // In whole milliseconds.
  SegmentId moved_from = 0;
  EventTime born_before;  // The birth of the segment before that one.

  auto operator<=>(const RunNote&) const = default;
};

// Once the run's first segment is durable. Only a move is synced, so that a failover does not wait.
Result<> write_run_note(const Path& folder, const RunNote& note);
Result<std::set<RunNote>> read_run_notes(const Path& folder);

// An unbroken stretch of one run's segments. Where a run's beginning is gone, an empty one stands for it.
struct StoredRun {
  RunId id;
  SegmentId first = 0;
  SegmentId last = -1;
  EventTime began;
  EventTime last_born;
  // As in its first segment.
  SegmentId previous = 0;
  Joint joint = Joint::kUnsaid;
  Witness known;
  std::size_t event = 0;  // Its place in Catalog::events().
  bool is_moved = false;  // Its event is as a note says.

  [[nodiscard]] bool is_gone() const { return last < first; }
  [[nodiscard]] bool follows_end() const;
  [[nodiscard]] bool had_no_partners() const;
};

// Collects the runs from segments or whole chunks, which come in the order of their numbers.
struct StoredRuns {
  void add(const Segment& segment) { add(segment, segment.id, segment.born); }
  void add(const Segment& head, SegmentId last, EventTime last_born);
  void add(const ChunkSummary& chunk);

  std::vector<StoredRun> all;
};

// Which runs make up each event, and where each event ends. Writers and readers both go by it. It owns no
// file or clock, and never takes a time or a term from a number. docs/spec/recording.md has the rules.
class Catalog {
 public:
  struct End {
    SegmentId last = 0;
    std::optional<EventTime> time;
  };

  struct Entry {
    EventId id;  // That of its first run, where moved ones come last.
    EventTime began;
    EventTime last_born;
    SegmentId highest = 0;
    std::optional<End> end;
    EventNumber number = 0;  // The highest that its runs name.
    bool is_moved = false;   // All of them are.
  };

  // Whether no server has read input for kLongestBreak, somewhere between those two births.
  using Silence = std::function<bool(EventTime, EventTime)>;

  Catalog(StoredRuns runs, Notes notes, const std::set<RunNote>& run_notes = {}, const Silence& silence = {});

  // By their numbers.
  [[nodiscard]] const std::vector<StoredRun>& runs() const { return runs_; }
  // Oldest first, also those of which only notes are left.
  [[nodiscard]] const std::vector<Entry>& events() const { return events_; }
  [[nodiscard]] const Notes& notes() const { return notes_; }
  // Less those that a run has taken back.
  [[nodiscard]] const std::set<EventTime>& times_of_ends() const { return times_; }

  // The run that begins at that number or next below it. Each of the three may return null.
  [[nodiscard]] const StoredRun* run_below(SegmentId number) const;
  [[nodiscard]] const StoredRun* holder_of(SegmentId number) const;
  // The run that has it or may lead up to it, because no border lies between.
  [[nodiscard]] const StoredRun* run_towards(SegmentId number) const;

  // Whether the event has an end, and its last segment is here or pruned.
  [[nodiscard]] bool holds_end_of(const Entry& event) const;
  // The same for every segment that one of its runs follows.
  [[nodiscard]] bool holds_all_of(const Entry& event) const;

  // Whether an end or a break follows a segment from `first` to `last`.
  [[nodiscard]] bool has_border(SegmentId first, SegmentId last) const;
  [[nodiscard]] bool ended_between(EventTime from, EventTime to) const;
  // When a server next entered an event.
  [[nodiscard]] std::optional<EventTime> opened_after(EventTime time) const;
  // Whether an End after `from` has been followed by the next event's opening, no later than `to`.
  [[nodiscard]] bool reopened_between(EventTime from, EventTime to) const;
  // Whether that stored segment is of an origin that was out of touch when its event was ended, and went on.
  [[nodiscard]] bool overruns(SegmentId number, EventTime born) const;

  // Local times ask for all that was published then, also beyond an end.
  void include_overruns() { includes_overruns_ = true; }

 private:
  void add_noted(const std::set<RunNote>& run_notes);
  void move(const RunNote& note);
  [[nodiscard]] std::multimap<const StoredRun*, End> find_ends() const;
  [[nodiscard]] bool continues_event(const StoredRun& run, const Silence& silence);
  void begin_event(const StoredRun& run);
  void end_event(const StoredRun& run, End end);

  std::vector<StoredRun> runs_;
  Notes notes_;
  std::set<SegmentId> ends_;  // Also those that only the next event's first segment tells of.
  std::set<EventTime> times_;
  std::vector<Entry> events_;
  bool includes_overruns_ = false;
};

// Whether the spares in that folder leave kLongestBreak without input between those births.
Result<bool> was_silent(const Path& folder, EventTime from, EventTime to);
// With that folder's spares. Read `run_notes` before the runs, since a running origin notes only what it has
// stored.
Result<Catalog> make_catalog(const Path& folder, StoredRuns runs, Notes notes,
                             const Result<std::set<RunNote>>& run_notes);
// From the index and the notes, without reading the segments.
Result<Catalog> read_catalog(const Path& folder);

// For the run that begins with `first`: the event that it continues, or else a new one with the next ordinal.
// `first.run.event` may name the newest event that etcd, a partner or the key's mark knows of.
Result<EventId> choose_event(const Path& folder, const Segment& first, const Occasion& occasion = {});

}  // namespace mixcast
