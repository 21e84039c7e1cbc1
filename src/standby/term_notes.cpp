#include "standby/term_notes.h"

namespace mixcast::standby {
namespace {

// Of that term or an earlier one.
SegmentId highest_held(const Shelf& shelf, Term term) {
  const Numbers held = shelf.held() & from_to(0, number_at(shelf.stored().born, term) + kTermSpan / 2);
  return held.empty() ? 0 : last(held);
}

}  // namespace

std::vector<Note> TermNotes::due(const State& own, std::span<const Partner> partners, const Shelf& shelf,
                                 std::optional<EventTime> clock) const {
  const Notes& notes = shelf.notes();
  std::vector<Note> due;
  const auto add = [&](const Note& note) {
    if (!notes.find(note.kind, note.term)) due.push_back(note);
  };
  const auto close_if_ended = [&](const State& state) {
    if (state.role == Role::kEnded) add({NoteKind::kClosed, state.last, state.term});
  };
  close_if_ended(own);
  for (const Partner& each : partners) close_if_ended(each.state);
  if (!shelf.stocked()) return due;

  for (const Note& note : notes.of_terms) {
    if (note.term >= own.highest_term || (note.term == own.term && own.role != Role::kStandby)) continue;
    if (note == began(note.term) && !notes.find(NoteKind::kClosed, note.term))
      due.push_back({NoteKind::kClosed, highest_held(shelf, note.term), note.term});
    const bool is_lost = rank_.owns(note.term) && !notes.of_terms.contains(began(note.term));
    if (note.kind == NoteKind::kOpen && is_lost && clock)
      add({NoteKind::kOver, clock->time_since_epoch() / 1ms, note.term});
  }
  return due;
}

}  // namespace mixcast::standby
