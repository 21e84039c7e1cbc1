#include "origin/archive/old_formats.h"

#include <unistd.h>

#include <algorithm>
#include <sstream>

#include "origin/archive/evidence.h"
#include "origin/archive/old_numbers.h"

namespace mixcast {
namespace {

constexpr const char* kIncomplete = "incomplete";

// Formats 1 and 2 kept no account of terms.
void seal_old_terms(const Path& folder, const HighWater& stored, const HighWater& marked) {
  const auto evidence = read_evidence(folder);
  if (!evidence || evidence->company != Evidence::Company::kUnsaid || stored.term == 0) return;
  // After a handover the numbers are still the earlier term's.
  const Term last = marked.number == stored.number ? std::max(stored.term, marked.term) : stored.term;
  for (Term term = stored.term; term <= last; ++term)
    write_note(folder, NoteKind::kSeal, stored.number, term).or_else(warn);
}

// Like the mark, that note holds until this server has been level with all partners, however new their disks
// seem.
void replace_incomplete_mark(const Path& folder) {
  if (::access((folder / kIncomplete).c_str(), F_OK) != 0) return;
  const auto catalog = read_catalog(folder);
  const auto mark = catalog ? read_incomplete_mark(folder, *catalog) : std::nullopt;
  if (!mark) return;
  const SegmentId since = std::max<SegmentId>(mark->since.time_since_epoch() / 1ms, 1);
  if (write_note(folder, {.kind = NoteKind::kCutOff, .number = since, .time = wall_clock() + 24h * 365})
          .or_else(warn))
    ::unlink((folder / kIncomplete).c_str());
}

}  // namespace

Term term_of(const Segment& segment) {
  return segment.run != RunId{} ? segment.run.term : term_of(segment.id, segment.born);
}

EventTime numbered_at(const Segment& first) { return time_of(first.id, 0); }

bool was_numbered_between(const Note& note, EventTime from, EventTime to) {
  const EventTime time = time_of(note.number, std::min(term_of(note.number, to), note.term));
  return from <= time && time <= to;
}

// It has the reason, and on a second line twice the last number of the events that it does not concern.
std::optional<IncompleteMark> read_incomplete_mark(const Path& folder, const Catalog& catalog) {
  if (!is_there(folder / kIncomplete)) return std::nullopt;
  const Bytes bytes = read_file(folder / kIncomplete, 4096).value_or(Bytes{});
  std::istringstream text{std::string{bytes.begin(), bytes.end()}};
  IncompleteMark mark;
  SegmentId number = 0;
  SegmentId again = 0;
  std::getline(text, mark.reason) >> number >> again;
  if (mark.reason.empty()) mark.reason = "it may lack what a partner has";
  for (const Catalog::Entry& event : catalog.events()) {
    if (number != again || !event.end || event.end->last > number) break;
    mark.since = event.end->time.value_or(event.last_born) + 1ms;
  }
  return mark;
}

Result<> count_old_events(const Path& folder) {
  const auto is_old = [](const ChunkFile& file) { return !names_runs(file.path); };
  const auto is_counted = [](const RunNote& note) { return note.run.event.random == 0; };
  const auto files = list_archive(folder);
  const auto notes = read_run_notes(folder);
  if (!files || !notes) return fail("{}", files ? notes.error() : files.error());
  return std::ranges::any_of(*files, is_old) && std::ranges::none_of(*notes, is_counted)
             ? note_ordinals(folder)
             : Result<>{};
}

Result<> note_ordinals(const Path& folder) {
  const auto catalog = read_catalog(folder);
  const auto notes = read_run_notes(folder);
  if (!catalog || !notes) return fail("{}", catalog ? notes.error() : catalog.error());
  std::set<SegmentId> noted;
  for (const RunNote& note : *notes) noted.insert(note.run.first);
  for (const StoredRun& run : catalog->runs()) {
    const RunId id{run.first, run.id.term, {catalog->events()[run.event].id.ordinal}};
    if (run.id.first == 0 && !noted.contains(run.first))
      write_run_note(folder, {id, run.began}).or_else(warn);
  }
  return {};
}

void convert_old_formats(const Path& folder, const HighWater& stored, const HighWater& marked,
                         bool has_partners) {
  seal_old_terms(folder, stored, marked);
  count_old_events(folder).or_else(warn);
  if (has_partners) replace_incomplete_mark(folder);
}

}  // namespace mixcast
