#include "origin/failover/term_notes.h"

namespace mixcast::standby {
namespace {

// Of that term or an earlier one, even if it has been lost since.
SegmentId highest_stored(const Shelf& shelf, Term term) {
  const SegmentId bound = number_at(shelf.stored().born, term) + kTermSpan / 2;
  SegmentId highest = 0;
  for (const auto& run : shelf.held()) highest = first(run) <= bound ? std::min(last(run), bound) : highest;
  for (const SegmentId id : shelf.notes().reached) highest = id <= bound ? std::max(highest, id) : highest;
  return highest;
}

}  // namespace

Note TermNotes::prepare(Term term, const Shelf& shelf) {
  if (!shelf.notes().of_terms.contains(began(term))) only_prepared_.insert(term);
  return began(term);
}

std::vector<Note> TermNotes::due(const State& own, std::span<const Partner> partners, const Shelf& shelf,
                                 std::optional<EventTime> clock) const {
  const Notes& notes = shelf.notes();
  std::vector<Note> due;
  const auto add = [&](const Note& note) {
    if (!notes.find(note.kind, note.term)) due.push_back(note);
  };
  const auto close_if_ended = [&](const State& state) {
    if (state.role != Role::kEnded) return;
    add({NoteKind::kClosed, state.last, state.term});
    if (state.ended != EventTime{}) due.push_back({NoteKind::kTime, state.ended.time_since_epoch() / 1ms});
  };
  close_if_ended(own);
  for (const Partner& each : partners) close_if_ended(each.state);
  if (!shelf.stocked()) return due;

  for (const Note& note : notes.of_terms) {
    if (note.term >= own.highest_term || (note.term == own.term && own.role != Role::kStandby)) continue;
    const bool is_unused = only_prepared_.contains(note.term);
    if (note == began(note.term) && !is_unused) {
      const SegmentId last = highest_stored(shelf, note.term);
      // After a restart, only that note shows that we never stood.
      if (!notes.find(NoteKind::kOver, note.term) || term_of(last, shelf.stored().born) == note.term)
        add({NoteKind::kClosed, last, note.term});
    }
    const bool is_lost = rank_.owns(note.term) && !notes.of_terms.contains(began(note.term));
    if ((is_unused || (note.kind == NoteKind::kOpen && is_lost)) && clock)
      add({NoteKind::kOver, clock->time_since_epoch() / 1ms, note.term});
  }
  return due;
}

}  // namespace mixcast::standby
