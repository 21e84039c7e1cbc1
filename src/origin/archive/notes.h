#pragma once

#include <boost/icl/interval_set.hpp>
#include <optional>
#include <set>

#include "base/segment.h"
#include "base/term.h"
#include "platform/os/system.h"

// What an archive records beside its segments. Each note is an empty file named
// NUMBER[-TERM[-MILLISECOND-ORDINAL-ID]].KIND, so it cannot rot or tear, and a full disk seldom refuses it.
// docs/spec/recording.md has the model.

namespace mixcast {

// Numbers are consecutive within a run, so this is a few intervals however long the event.
using Numbers = boost::icl::interval_set<SegmentId>;

inline Numbers::interval_type from_to(SegmentId first, SegmentId last) {
  return Numbers::interval_type::closed(first, last);
}

enum class NoteKind {
  kEnd,      // The organizer ended the event, and this is its last segment.
  kStop,     // An origin stopped cleanly after this segment.
  kReached,  // An origin that started learned that this segment had been stored, and did not find it.
  kBreak,    // Nothing came for so long after this segment that the next begins another event.
  kFloor,    // All up to this number was pruned on request. If not from 0, it is named NUMBER-FROM.floor.
  // origin/failover/seals.h explains the rest.
  kBegan,  // This disk has stood for it. The number is the disk's.
  kOpen,   // It was replaced when this segment was the highest known, and may have gone on. After an end: one
           // more.
  kSeal,   // It has published nothing beyond this segment.
  kOver,   // Its server was back, without that disk, at this millisecond of the event clock.
  kTime,  // Of no term: an event was ended at this millisecond. That places kept input, which has no numbers.
  kLeave,   // It is open, and etcd may have given it leave to publish from one disk. The number is as there.
  kAhead,   // It is open, and had input beyond this segment, at which its successor ended the event.
  kSeen,    // A partner, etcd, a tracker or a viewer told of this segment, and it was not here.
  kCutOff,  // From this millisecond on, a server may have been replaced without hearing of it.
  kMet,     // Voids the kCutOff, the kBlind, the kApart and the kOldKey with this number.
  kBlank,   // The kCutOff with this number holds for good until `time`, when a server came with another disk.
  kBlind,   // At this millisecond, neither etcd nor every partner could tell whether the event had begun.
  kOpened,  // At this millisecond a server entered an event. Kept input from then on is not the last event's.
  kFree,    // The run that begins with this segment needed no ticket.
  kApart,   // From this millisecond on, a partner was not heard, and may have read input that we lack.
  kGoodbye,  // Only older archives have it, and it proves nothing.
  kOldKey,   // At this millisecond a server that missed a change of the stream key admitted an encoder.
  kCopied,   // This folder was copied while its server ran, and ended at this millisecond: see hot_copy.h.
  kSpare,    // Only between partners: what a file of spares holds. See origin/failover/host/spare_store.h.
};

struct Note {
  NoteKind kind;
  SegmentId number = 0;
  Term term = 0;
  SegmentId from = 0;  // Of a floor.
  EventTime time;  // Of an end, or else the birth of that segment. Whole milliseconds, or zero if unknown.
  EventId event;   // Of an end.

  bool operator==(const Note&) const = default;
  bool operator<(const Note& other) const {
    return std::tie(term, kind, number, from, time, event) <
           std::tie(other.term, other.kind, other.number, other.from, other.time, other.event);
  }
};

// That of its file.
[[nodiscard]] std::string name_of(const Note& note);

inline Note end_note(SegmentId last, EventTime time, EventId event) {
  return {
      .kind = NoteKind::kEnd, .number = last, .time = floor<std::chrono::milliseconds>(time), .event = event};
}

struct Notes {
  std::set<SegmentId> ends;
  std::set<SegmentId> stops;
  std::set<SegmentId> reached;
  std::set<SegmentId> breaks;
  // Not simply all below a number: a server that has missed a term may run a later show with lower ones.
  Numbers pruned;
  std::set<Note> of_terms;  // Also the ends that have a time.

  void add(const Note& note);
  void add(NoteKind kind, SegmentId number, Term term = 0) { add({kind, number, term}); }
  [[nodiscard]] bool is_pruned(SegmentId id) const { return id == 0 || contains(pruned, id); }
  // The highest number that is pruned.
  [[nodiscard]] SegmentId floor() const { return pruned.empty() ? 0 : last(pruned); }
  [[nodiscard]] std::set<EventTime> times_of_ends() const;
  // The number in such a note of that term.
  [[nodiscard]] std::optional<SegmentId> find(NoteKind kind, Term term) const;
  // The earliest end at that segment that has a time, or null.
  [[nodiscard]] const Note* find_end(SegmentId last) const;
  // Those that are not void.
  [[nodiscard]] std::vector<Note> unsettled(NoteKind kind) const;
  [[nodiscard]] std::vector<Note> cuts_off() const { return unsettled(NoteKind::kCutOff); }
  // Those, and the kApart ones. A meeting of all partners settles both.
  [[nodiscard]] std::vector<Note> partings() const;
  [[nodiscard]] bool is_blind() const { return !unsettled(NoteKind::kBlind).empty(); }
  [[nodiscard]] SegmentId last_end() const { return ends.empty() ? 0 : *ends.rbegin(); }
  // Whether a disk with these notes ends inside an event.
  [[nodiscard]] bool inside_event(SegmentId highest_stored) const { return highest_stored > last_end(); }
  // The numbers that an archive must hold, since a note names them.
  [[nodiscard]] std::set<SegmentId> owed() const;
  // Of those, and of the pruned ones.
  [[nodiscard]] SegmentId highest() const;
  bool operator==(const Notes&) const = default;
};

// Durable when it returns. Any thread or process may call it.
Result<> write_note(const Path& folder, const Note& note);
inline Result<> write_note(const Path& folder, NoteKind kind, SegmentId number, Term term = 0) {
  return write_note(folder, {kind, number, term});
}
Result<Notes> read_notes(const Path& folder);

}  // namespace mixcast
