#include "origin/archive/lone_past.h"

#include "origin/archive/catalog.h"

namespace mixcast {

SegmentId LonePast::on_disk() const {
  const std::set<SegmentId> owed = notes.owed();
  return std::max({stored, notes.floor(), owed.empty() ? 0 : *owed.rbegin()});
}

SegmentId LonePast::last_before(SegmentId next) const {
  if (last() < next) return last();
  const std::set<SegmentId> owed = notes.owed();
  const auto above = owed.lower_bound(next);
  return std::max({stored, marked, told, above == owed.begin() ? 0 : *std::prev(above)});
}

SegmentId LonePast::end_before(SegmentId next, const Path& folder) const {
  const SegmentId own = last_before(next);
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
  // A higher number that it knows of already belongs to an earlier show, though it sorts after this one.
  first.known.number = last() > first.id ? last() : told;
  first.previous = last_before(first.id);
  first.joint = first.previous == 0 || notes.ends.contains(first.previous) ? Joint::kBeginsEvent
                : stored == 0 && notes.floor() == 0                        ? Joint::kBeginsArchive
                                                                           : Joint::kRestarts;
}

Result<> LonePast::note_break(const Path& folder, const Segment& first) const {
  const bool is_missed = first.previous == marked && marked > std::max(stored, ended);
  if (!is_missed || !marked_at || first.born - *marked_at <= kLongestBreak) return {};
  return write_note(folder, NoteKind::kBreak, marked);
}

}  // namespace mixcast
