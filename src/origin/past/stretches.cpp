#include "origin/past/stretches.h"

#include <algorithm>

namespace mixcast::past {
namespace {

bool is_within(const StoredRun& run, SegmentId number) { return run.first <= number && number <= run.last; }
bool is_spliced(const StoredRun& run, const StoredRun& next) {
  return next.joint == Joint::kExact && is_within(run, next.previous);
}
// A longer run has had final slices, so it stays whatever turns up.
bool is_brief(const StoredRun& run) { return run.last_born - run.began < kLongestKept; }

// Only with etcd's leave does an origin publish what its successor does not know of.
bool had_leave(const Notes& notes, Term term) { return notes.find(NoteKind::kLeave, term).has_value(); }

bool has_outlasted(const Notes& notes, const StoredRun& replaced, const StoredRun& run) {
  return replaced.id.term < run.id.term && replaced.began < run.began && replaced.last_born > run.last_born &&
         had_leave(notes, replaced.id.term);
}

// The terms that were replaced in this event, and may have published more than is here.
std::set<Term> unreconciled_terms(const Catalog& catalog) {
  const Notes& notes = catalog.notes();
  std::set<Term> terms;
  for (const Note& note : notes.of_terms) {
    if (note.kind != NoteKind::kOpen || notes.find(NoteKind::kOver, note.term)) continue;
    const auto seal = notes.find(NoteKind::kSeal, note.term);
    if (seal && (catalog.holder_of(*seal) != nullptr || notes.is_pruned(*seal))) continue;
    const StoredRun* run = catalog.run_towards(note.number);
    if (run != nullptr && run->event + 1 == catalog.events().size()) terms.insert(note.term);
  }
  return terms;
}

std::vector<StoredRun> played_runs(const Catalog& catalog) {
  std::vector<StoredRun> stored;
  std::ranges::copy_if(catalog.runs(), std::back_inserter(stored), [&](const StoredRun& run) {
    return run.event + 1 == catalog.events().size() && !run.is_gone() &&
           !catalog.overruns(run.first, run.began);
  });
  std::ranges::stable_sort(stored, {}, &StoredRun::began);
  const auto is_dead_end = [&](const StoredRun& run) {
    const auto goes_on = [&](const StoredRun& next) { return is_spliced(run, next); };
    const auto outlasts = [&](const StoredRun& other) { return has_outlasted(catalog.notes(), other, run); };
    const bool has_stopped = &run != &stored.back() || catalog.events().back().end;
    return has_stopped && is_brief(run) && std::ranges::none_of(stored, goes_on) &&
           std::ranges::any_of(stored, outlasts);
  };
  std::vector<StoredRun> played;
  std::ranges::remove_copy_if(stored, std::back_inserter(played), is_dead_end);
  return played;
}

// Where it ends, if `next` does not go on from one of its segments.
SegmentId last_published(const Notes& notes, const StoredRun& run, const StoredRun& next) {
  const auto known = notes.find(NoteKind::kOpen, run.id.term);
  if (!known || had_leave(notes, run.id.term) || run.id.term == next.id.term) return run.last;
  return std::min(run.last, std::max({*known, next.previous, run.first - 1}));
}

bool follows_hole(const Catalog& catalog, const StoredRun& run) {
  return run.previous != 0 && catalog.holder_of(run.previous) == nullptr;
}

// The part of a run that comes before `next`, or with null before the event's end.
Stretch stretch_of(const Catalog& catalog, const StoredRun& run, const StoredRun* next) {
  const std::optional<Catalog::End>& end = catalog.events().back().end;
  Stretch stretch{run.first, run.last};
  if (catalog.overruns(run.last, run.last_born)) stretch.until = *end->time;
  if (next == nullptr) {
    stretch.precedes_hole = end && catalog.holder_of(end->last) == nullptr;
  } else if (is_spliced(run, *next)) {
    stretch.last = next->previous;
  } else {
    stretch.last = last_published(catalog.notes(), run, *next);
    stretch.until = std::min(stretch.until, next->began);
    stretch.precedes_hole = follows_hole(catalog, *next);
  }
  return stretch;
}

// What the disk of an unreconciled term may yet change in that stretch.
void add_doubts(const Catalog& catalog, Term open, const StoredRun& run, const StoredRun* next,
                Stretch& stretch) {
  if (next != nullptr && run.id.term < open && open < next->id.term) stretch.is_in_doubt = true;
  const bool breaks_off = next != nullptr ? !is_spliced(run, *next) : catalog.events().back().end.has_value();
  if (!breaks_off || open > run.id.term || !had_leave(catalog.notes(), open)) return;
  stretch.precedes_hole = true;
  if (open < run.id.term && is_brief(run)) stretch.is_in_doubt = true;
}

}  // namespace

Stretches find_stretches(const Catalog& catalog) {
  const std::vector<StoredRun> runs = played_runs(catalog);
  const std::set<Term> open = unreconciled_terms(catalog);
  if (runs.empty()) return {};
  Stretches found{.has_beginning = !follows_hole(catalog, runs[0]) || runs[0].follows_end() ||
                                   runs[0].joint == Joint::kBeginsArchive};
  for (auto run = runs.begin(); run != runs.end(); ++run) {
    const StoredRun* next = run + 1 != runs.end() ? &run[1] : nullptr;
    found.all.push_back(stretch_of(catalog, *run, next));
    for (const Term term : open) add_doubts(catalog, term, *run, next, found.all.back());

    const auto replaced = std::find_if(
        runs.begin(), run, [&](const StoredRun& each) { return has_outlasted(catalog.notes(), each, *run); });
    if (replaced == run || (next != nullptr && is_spliced(*run, *next))) continue;
    found.all.back().precedes_hole = true;
    found.all.emplace_back(stretch_of(catalog, *replaced, next)).from = run->last_born;
  }
  return found;
}

}  // namespace mixcast::past
