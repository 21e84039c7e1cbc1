#include "archive/notes.h"

#include <fcntl.h>

#include "archive/disk.h"

namespace mixcast {
namespace {

constexpr std::array kExtensions{".end",   ".stop", ".reached", ".break", ".floor",
                                 ".began", ".open", ".closed",  ".over",  ".time"};

Path path_of(const Path& folder, NoteKind kind, SegmentId number, Term term = 0) {
  return folder / fmt::format("{:015}{}{}", number, term == 0 ? "" : fmt::format("-{}", term),
                              kExtensions[static_cast<std::size_t>(kind)]);
}

}  // namespace

void Notes::add(NoteKind kind, SegmentId number, Term term) {
  if (kind >= NoteKind::kBegan) {
    of_terms.insert({kind, number, term});
  } else if (kind == NoteKind::kFloor) {
    floor = std::max(floor, number);
  } else {
    std::array{&ends, &stops, &reached, &breaks}[static_cast<std::size_t>(kind)]->insert(number);
  }
}

std::optional<SegmentId> Notes::find(NoteKind kind, Term term) const {
  const auto note = of_terms.lower_bound({kind, 0, term});
  if (note == of_terms.end() || note->kind != kind || note->term != term) return std::nullopt;
  return note->number;
}

std::set<EventTime> Notes::times_of_ends() const {
  std::set<EventTime> times;
  for (const Note& note : of_terms) {
    if (note.kind == NoteKind::kTime && note.number < Duration::max() / 1ms) times.emplace(note.number * 1ms);
  }
  return times;
}

std::set<SegmentId> Notes::owed() const {
  std::set<SegmentId> all;
  for (const auto* each : {&ends, &stops, &reached}) all.insert(each->upper_bound(floor), each->end());
  return all;
}

Result<> write_note(const Path& folder, NoteKind kind, SegmentId number, Term term) {
  const SegmentId floor = kind == NoteKind::kFloor ? read_notes(folder).value_or(Notes{}).floor : 0;
  if (number < floor) return {};
  const Path path = path_of(folder, kind, number, term);
  // There is one floor, which moves: that needs no room, on a disk that is pruned because it has none.
  const bool moved = floor != 0 && ::rename(path_of(folder, kind, floor).c_str(), path.c_str()) == 0;
  if ((moved || Fd{::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644)}) && Disk{}.sync_entry(path))
    return {};
  return fail_errno("cannot write {}", path.string());
}

Result<Notes> read_notes(const Path& folder) {
  Notes notes;
  std::error_code error;
  for (std::filesystem::directory_iterator entry{folder, error}, end; entry != end; entry.increment(error)) {
    const auto found = std::ranges::find(kExtensions, entry->path().extension().string());
    const std::string name = entry->path().filename();
    char* rest = nullptr;
    const SegmentId number = std::strtoll(name.c_str(), &rest, 10);
    const auto term = static_cast<Term>(*rest == '-' ? std::strtoul(rest + 1, nullptr, 10) : 0);
    if (found != kExtensions.end() && (number > 0 || term > 0))
      notes.add(static_cast<NoteKind>(found - kExtensions.begin()), number, term);
  }
  if (error) return fail("cannot read {}: {}", folder.string(), error.message());
  return notes;
}

}  // namespace mixcast
