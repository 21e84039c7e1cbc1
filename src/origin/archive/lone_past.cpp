#include "origin/archive/lone_past.h"

#include "origin/archive/catalog.h"

namespace mixcast {

SegmentId LonePast::own_last() const {
  SegmentId own = std::max({stored, notes.floor(), marked, told});
  for (const SegmentId number : notes.owed()) {
    if (own == 0 || !is_new_term(own, number) || !had_partners) own = std::max(own, number);
  }
  return own;
}

SegmentId LonePast::end_without_run(const Path& folder) const {
  const SegmentId own = own_last();
  if (own == last() || notes.ends.contains(own)) return own;
  // A later term may have gone on with an event that had partners.
  const auto catalog = read_catalog(folder);
  const StoredRun* run = catalog ? catalog->holder_of(stored) : nullptr;
  return run != nullptr && run->had_no_partners() ? own : last();
}

Result<> LonePast::note_loss(const Path& folder) {
  const SegmentId number = last();
  const auto note = [&](NoteKind kind) {
    return write_note(folder, kind, number).map([&] { notes.add(kind, number); });
  };
  if (number <= ended)
    return on_disk() == 0 || notes.ends.contains(number) ? Result<>{} : note(NoteKind::kEnd);
  // One note shows the loss. A stranger could tell of it number by number.
  const bool shows = on_disk() > std::max({stored, notes.floor(), ended});
  return number <= on_disk() || shows ? Result<>{} : note(NoteKind::kReached);
}

void LonePast::link(Segment& first) const {
  first.previous = own_last();
  first.known.number = last() > first.previous ? last() : told;
  first.joint = first.previous == 0 || notes.ends.contains(first.previous) ? Joint::kBeginsEvent
                : stored == 0 && notes.floor() == 0                        ? Joint::kBeginsArchive
                                                                           : Joint::kRestarts;
}

Result<> LonePast::note_break(const Path& folder, const Segment& first) const {
  const bool is_missed = first.previous == marked && marked > std::max(stored, ended);
  if (!is_missed || outlasts_breaks(marked_event) || !marked_at || first.born - *marked_at <= kLongestBreak)
    return {};
  return write_note(folder, NoteKind::kBreak, marked);
}

}  // namespace mixcast
