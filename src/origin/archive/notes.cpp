#include "origin/archive/notes.h"

#include <fcntl.h>

#include "origin/archive/archive_chunk.h"
#include "origin/archive/disk.h"
#include "origin/archive/fields.h"

namespace mixcast {
namespace {

constexpr std::array kExtensions{".end",  ".stop",   ".reached", ".break",  ".floor", ".began",
                                 ".open", ".closed", ".over",    ".time",   ".leave", ".ahead",
                                 ".seen", ".cutoff", ".met",     ".blank",  ".blind", ".opened",
                                 ".free", ".apart",  ".goodbye", ".oldkey", ".copied"};
static_assert(kExtensions.size() == static_cast<std::size_t>(NoteKind::kSpare));
static_assert(kExtensions.size() <= 23 || kFormat > 5, "a marker that a release lacks needs a new format");

Path path_of(const Path& folder, const Note& note) { return folder / name_of(note); }

std::optional<Note> parse_name(const Path& file) {
  const auto found = std::ranges::find(kExtensions, file.extension().string());
  if (found == kExtensions.end()) return std::nullopt;
  const std::string name = file.stem();
  Fields fields{name};
  Note note{static_cast<NoteKind>(found - kExtensions.begin()), fields.number()};
  if (fields.has_more() && note.kind == NoteKind::kFloor) {
    note.from = fields.number();
  } else if (fields.has_more()) {
    note.term = static_cast<Term>(fields.number(kLastTerm));
  }
  if (fields.has_more()) {
    note.time = fields.ms();
    note.event = {fields.u32(), fields.hex()};
  }
  if (!fields.ok() || (note.number == 0 && note.term == 0)) return std::nullopt;
  return note;
}

Result<std::vector<Note>> list_notes(const Path& folder) {
  std::vector<Note> notes;
  std::error_code error;
  for (std::filesystem::directory_iterator entry{folder, error}, end; entry != end; entry.increment(error)) {
    if (const auto note = parse_name(entry->path())) notes.push_back(*note);
  }
  if (error) return fail("cannot read {}: {}", folder.string(), error.message());
  return notes;
}

// Widens it by the floors that it touches, and returns those.
std::vector<Note> join_floors(const Path& folder, Note& floor) {
  std::vector<Note> joined = list_notes(folder).value_or(std::vector<Note>{});
  std::erase_if(joined, [&](const Note& each) {
    return each.kind != NoteKind::kFloor || each.number + 1 < floor.from || each.from > floor.number + 1;
  });
  for (const Note& each : joined) {
    floor.from = std::min(floor.from, each.from);
    floor.number = std::max(floor.number, each.number);
  }
  std::erase(joined, floor);
  return joined;
}

}  // namespace

std::string name_of(const Note& note) {
  const SegmentId second = note.kind == NoteKind::kFloor ? note.from : note.term;
  std::string name = fmt::format("{:015}", note.number);
  if (second != 0 || note.time != EventTime{}) name += fmt::format("-{}", second);
  if (note.time != EventTime{})
    name += fmt::format("-{}-{}-{:016x}", note.time.time_since_epoch() / 1ms, note.event.ordinal,
                        note.event.random);
  return name + kExtensions[static_cast<std::size_t>(note.kind)];
}

void Notes::add(const Note& note) {
  if (note.kind >= NoteKind::kBegan) {
    of_terms.insert(note);
  } else if (note.kind == NoteKind::kFloor) {
    pruned.add(from_to(note.from, note.number));
  } else {
    std::array{&ends, &stops, &reached, &breaks}[static_cast<std::size_t>(note.kind)]->insert(note.number);
    if (note.kind == NoteKind::kEnd && note.time != EventTime{}) of_terms.insert(note);
  }
}

std::optional<SegmentId> Notes::find(NoteKind kind, Term term) const {
  const auto note = of_terms.lower_bound({kind, 0, term});
  if (note == of_terms.end() || note->kind != kind || note->term != term) return std::nullopt;
  return note->number;
}

const Note* Notes::find_end(SegmentId last) const {
  const auto note = of_terms.lower_bound({NoteKind::kEnd, last});
  return note != of_terms.end() && note->kind == NoteKind::kEnd && note->number == last ? &*note : nullptr;
}

std::vector<Note> Notes::unsettled(NoteKind kind) const {
  std::vector<Note> notes{of_terms.lower_bound({kind}), of_terms.lower_bound({kind, INT64_MAX})};
  std::erase_if(notes, [&](const Note& each) { return of_terms.contains({NoteKind::kMet, each.number}); });
  return notes;
}

std::vector<Note> Notes::partings() const {
  std::vector<Note> notes = cuts_off();
  std::ranges::copy(unsettled(NoteKind::kApart), std::back_inserter(notes));
  return notes;
}

std::set<EventTime> Notes::times_of_ends() const {
  std::set<EventTime> times;
  for (const Note& note : of_terms) {
    if (note.kind == NoteKind::kTime && note.number < Duration::max() / 1ms) times.emplace(note.number * 1ms);
    if (note.kind == NoteKind::kEnd) times.insert(note.time);
  }
  return times;
}

std::set<SegmentId> Notes::owed() const {
  std::set<SegmentId> all;
  for (const auto* each : {&ends, &stops, &reached}) all.insert(each->begin(), each->end());
  std::erase_if(all, [&](SegmentId id) { return is_pruned(id); });
  return all;
}

SegmentId Notes::highest() const {
  const std::set<SegmentId> all = owed();
  return std::max(floor(), all.empty() ? 0 : *all.rbegin());
}

Result<> write_note(const Path& folder, const Note& note) {
  Note widened = note;
  const auto joined = note.kind == NoteKind::kFloor ? join_floors(folder, widened) : std::vector<Note>{};
  const Path path = path_of(folder, widened);
  // A floor moves: that needs no room, on a disk that is pruned because it has none.
  const bool moved = !joined.empty() && ::rename(path_of(folder, joined[0]).c_str(), path.c_str()) == 0;
  if (!(moved || Fd{::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644)}) || !Disk{}.sync_entry(path))
    return fail_errno("cannot write {}", path.string());
  for (const Note& each : joined) ::unlink(path_of(folder, each).c_str());
  return {};
}

Result<Notes> read_notes(const Path& folder) {
  return list_notes(folder).map([](const std::vector<Note>& list) {
    Notes notes;
    for (const Note& note : list) notes.add(note);
    return notes;
  });
}

}  // namespace mixcast
