#include "origin/archive/catalog.h"

#include <algorithm>
#include <ranges>

#include "origin/archive/old_formats.h"

namespace mixcast {
namespace {

// A standby that was away when its partner's input ended goes on within this time, if its own input does.
constexpr Duration kLongestRelief = 1min;

// Whether a run with higher numbers shows that the event was not over. Its origin had missed the end, and has
// gone on with input from before it, or with the very next packet.
bool takes_back(const StoredRun& run, const Catalog::Entry& event) {
  const auto& [last, time] = *event.end;
  if (!time || run.follows_end()) return false;
  if (run.is_gone()) return run.id.event == event.id && run.began <= *time + kLongestRelief;
  if (run.previous == 0 || run.previous > last) return false;
  return run.joint == Joint::kExact ||
         (run.previous < last && run.began <= std::min(*time, event.last_born + kLongestBreak));
}

// Two of the API's events are one recording only where a run has taken back the end of an input. An equal
// ordinal does not show that, since servers that are apart count alike.
bool is_of_another_event(const StoredRun& run, const Catalog::Entry& event) {
  const EventNumber number = number_of(run.id.event);
  if (number == 0 || number == event.number) return false;
  if (run.id.event.ordinal != event.id.ordinal || run.is_moved) return true;
  return event.number != 0 && run.joint != Joint::kExact && run.id.event != with_number(event.id, number);
}

// Where pruned segments are here all the same, as in a backup that is added to now and then, the recording
// begins with them, and what follows them is owed.
void narrow_floors(Numbers& pruned, std::span<const StoredRun> runs) {
  for (const auto& floor : Numbers{pruned}) {
    const auto run = std::ranges::lower_bound(runs, first(floor), {}, &StoredRun::last);
    if (run != runs.end() && run->first <= last(floor))
      pruned -= from_to(std::max(run->first, first(floor)), last(floor));
  }
}

}  // namespace

bool StoredRun::follows_end() const {
  return previous != 0 && (joint == Joint::kBeginsEvent || joint == Joint::kFollowsEnd);
}

bool StoredRun::had_no_partners() const {
  return joint == Joint::kBeginsEvent || joint == Joint::kRestarts || joint == Joint::kBeginsArchive;
}

void StoredRuns::add(const Segment& head, SegmentId last, EventTime last_born) {
  const auto leads_to_head = [&](const StoredRun& run) {
    return head.id == run.last + 1 && head.joint == Joint::kUnsaid && head.known.number == 0 &&
           head.run.first == run.id.first && std::chrono::abs(head.born - run.last_born) <= kLongestBreak;
  };
  if (all.empty() || (head.id > all.back().last && !leads_to_head(all.back()))) {
    all.push_back({.id{head.run.first, term_of(head), head.run.event},
                   .first = head.id,
                   .began = head.born,
                   .previous = head.previous,
                   .joint = head.joint,
                   .known = head.known});
  }
  if (last > all.back().last) std::tie(all.back().last, all.back().last_born) = std::pair{last, last_born};
}

// Before format 4 a chunk could go on through a break.
void StoredRuns::add(const ChunkSummary& chunk) {
  if (chunk.head.run.first != 0 || chunk.last_born - chunk.head.born <= kLongestBreak)
    return add(chunk.head, chunk.last, chunk.last_born);
  for (const Segment& segment : read_chunk(chunk.file.path, chunk.file.synced).value_or(Chunk{}).segments) {
    if (chunk.head.id <= segment.id && segment.id <= chunk.last) add(segment);
  }
}

Catalog::Catalog(StoredRuns runs, Notes notes, const std::set<RunNote>& run_notes, const Silence& silence)
    : runs_(std::move(runs.all)),
      notes_(std::move(notes)),
      ends_(notes_.ends),
      times_(notes_.times_of_ends()) {
  narrow_floors(notes_.pruned, runs_);
  add_noted(run_notes);
  for (const RunNote& note : run_notes) {
    if (note.moved_from != 0) move(note);
  }
  std::multimap<EventTime, StoredRun*> by_time;
  for (StoredRun& run : runs_) {
    if (run.follows_end()) ends_.insert(run.previous);
    // A server that had left in mid-event notes a break when it is back. But this run had gone on from there.
    if (run.known.number == run.previous && run.began - run.known.born <= kLongestBreak)
      notes_.breaks.erase(run.previous);
    by_time.emplace(run.began, &run);
  }
  const auto ends = find_ends();
  std::map<std::pair<SegmentId, EventNumber>, std::size_t> events_of_runs;
  for (StoredRun* run : std::views::values(by_time)) {
    const std::pair part{run->id.first, number_of(run->id.event)};
    if (const auto known = events_of_runs.find(part); known != events_of_runs.end()) {
      run->event = known->second;
    } else {
      if (!continues_event(*run, silence)) begin_event(*run);
      run->event = events_.size() - 1;
    }
    if (run->id.first != 0) events_of_runs.emplace(part, run->event);
    Entry& event = events_[run->event];
    if (!run->is_moved && run->id.event.ordinal != 0 && std::exchange(event.is_moved, false))
      event.id = run->id.event;
    event.last_born = std::max(event.last_born, run->last_born);
    event.highest = std::max({event.highest, run->first, run->last});
    event.number = std::max(event.number, number_of(run->id.event));
    for (auto [each, beyond] = ends.equal_range(run); each != beyond; ++each) end_event(*run, each->second);
  }
}

const StoredRun* Catalog::run_below(SegmentId number) const {
  const auto above = std::ranges::upper_bound(runs_, number, {}, &StoredRun::first);
  return above == runs_.begin() ? nullptr : &above[-1];
}

const StoredRun* Catalog::holder_of(SegmentId number) const {
  const StoredRun* run = run_below(number);
  return run != nullptr && number <= run->last ? run : nullptr;
}

const StoredRun* Catalog::run_towards(SegmentId number) const {
  const StoredRun* run = run_below(number);
  return run == nullptr || has_border(std::max(run->first, run->last), number - 1) ? nullptr : run;
}

bool Catalog::holds_end_of(const Entry& event) const {
  return event.end && (holder_of(event.end->last) != nullptr || notes_.is_pruned(event.end->last));
}

bool Catalog::holds_all_of(const Entry& event) const {
  const auto follows_hole = [&](const StoredRun& run) {
    if (&events_[run.event] != &event) return false;
    const SegmentId needed = run.is_gone() ? run.first : run.follows_end() ? 0 : run.previous;
    return holder_of(needed) == nullptr && !notes_.is_pruned(needed);
  };
  return holds_end_of(event) && std::ranges::none_of(runs_, follows_hole);
}

bool Catalog::has_border(SegmentId first, SegmentId last) const {
  return std::ranges::any_of(std::array{&ends_, &notes_.breaks}, [&](const std::set<SegmentId>* borders) {
    const auto next = borders->lower_bound(first);
    return next != borders->end() && *next <= last;
  });
}

bool Catalog::ended_between(EventTime from, EventTime to) const {
  const auto time = times_.lower_bound(from);
  return time != times_.end() && *time < to;
}

std::optional<EventTime> Catalog::opened_after(EventTime time) const {
  const auto note = notes_.of_terms.lower_bound({NoteKind::kOpened, time.time_since_epoch() / 1ms});
  if (note == notes_.of_terms.end() || note->kind != NoteKind::kOpened ||
      note->number >= Duration::max() / 1ms)
    return std::nullopt;
  return EventTime{note->number * 1ms};
}

bool Catalog::reopened_between(EventTime from, EventTime to) const {
  const auto ended = times_.lower_bound(from);
  const auto opened = ended != times_.end() ? opened_after(*ended) : std::nullopt;
  return opened && *opened <= to;
}

bool Catalog::overruns(SegmentId number, EventTime born) const {
  const StoredRun& run = *run_below(number);
  const std::optional<End>& end = events_[run.event].end;
  return !includes_overruns_ && end && end->time && born > *end->time && run.id.term != 0 &&
         (number > end->last || run_below(end->last) != &run);
}

void Catalog::add_noted(const std::set<RunNote>& run_notes) {
  std::map<SegmentId, RunNote> noted;
  for (const RunNote& note : run_notes) {
    if (note.moved_from == 0) noted.emplace(note.run.first, note);
  }
  // The records of formats 1 to 3 name no run, so the converter's notes do.
  for (StoredRun& run : runs_) {
    const auto above = noted.upper_bound(run.first);
    if (run.id.first == 0 && above != noted.begin() && std::prev(above)->second.run.event.random == 0)
      run.id.event = std::prev(above)->second.run.event;
  }
  std::erase_if(noted, [&](const auto& each) { return holder_of(each.first) != nullptr; });
  for (const auto& [first, note] : noted) runs_.push_back({note.run, first, -1, note.began, note.began});
  std::ranges::sort(runs_, {}, &StoredRun::first);
}

void Catalog::move(const RunNote& note) {
  const SegmentId from = note.moved_from;
  auto part = std::ranges::lower_bound(runs_, from, {}, &StoredRun::first);
  if (part == runs_.end() || part->first != from) {
    StoredRun rest{note.run, from, -1, note.began, note.began};
    if (holder_of(from) != nullptr) {
      if (part[-1].id.first != note.run.first) return;
      rest.last = std::exchange(part[-1].last, from - 1);
      rest.last_born = std::exchange(part[-1].last_born, note.born_before);
      rest.previous = from - 1;
    }
    part = runs_.insert(part, rest);
  }
  for (StoredRun& run : std::ranges::subrange(part, runs_.end())) {
    if (run.id.first != note.run.first || number_of(run.id.event) > number_of(note.run.event)) continue;
    run.id.event = note.run.event;
    run.is_moved = true;
  }
}

// Each end, under the run that it ends.
std::multimap<const StoredRun*, Catalog::End> Catalog::find_ends() const {
  std::multimap<const StoredRun*, End> ends;
  for (const SegmentId last : ends_) {
    const StoredRun* ended = run_towards(last);
    const Note* note = notes_.find_end(last);
    const auto is_of_its_event = [&](const StoredRun& run) {
      if (note != nullptr && note->event.random != 0) return run.id.event == note->event;
      return run.id.first == 0 && run.id.term != 0 &&
             was_numbered_between({NoteKind::kEnd, last, kLastTerm}, run.began,
                                  run.last_born + kLongestRelief);
    };
    for (const StoredRun& run : runs_) {
      if (holder_of(last) == nullptr && !notes_.is_pruned(last) && run.first <= last && is_of_its_event(run))
        ended = &run;
    }
    ends.emplace(ended, End{last, note != nullptr ? std::optional{note->time} : std::nullopt});
  }
  return ends;
}

bool Catalog::continues_event(const StoredRun& run, const Silence& silence) {
  if (events_.empty()) return false;
  Entry& event = events_.back();
  if (is_of_another_event(run, event)) return false;
  if (!event.end) {
    // A long gap inside one id is a loss. Another id alone splits nothing, since a blind server draws one.
    return (run.id.event.ordinal != 0 &&
            (run.id.event == event.id || run.id.event == with_number(event.id, event.number))) ||
           run.began - event.last_born <= kLongestBreak || (silence && !silence(event.last_born, run.began));
  }
  if (run.first <= event.end->last) return run.began <= event.end->time.value_or(event.last_born);
  // Servers that were apart may each have stored a part of one event, and its end.
  if (!takes_back(run, event))
    return event.number != 0 && number_of(run.id.event) == event.number && !run.follows_end() &&
           run.began <= event.end->time && (run.is_moved || run.last_born - kDatingDoubt <= event.end->time);
  times_.erase(*event.end->time);
  event.end.reset();
  return true;
}

// An event that has no id yet is counted, and so are those before it that have left only a border.
void Catalog::begin_event(const StoredRun& run) {
  EventId id = run.id.event;
  if (id.ordinal == 0) {
    const Entry before = events_.empty() ? Entry{} : events_.back();
    std::set<SegmentId> borders = ends_;
    borders.insert(notes_.breaks.begin(), notes_.breaks.end());
    id.ordinal = before.id.ordinal + 1 + std::ranges::count_if(borders, [&](SegmentId last) {
                   return before.highest < last && last < run.first && run_towards(last) == nullptr;
                 });
  }
  events_.push_back({.id = id, .began = run.began, .last_born = run.last_born, .is_moved = run.is_moved});
}

// An end that an earlier version stored has its time in a note of its own.
void Catalog::end_event(const StoredRun& run, End end) {
  const auto time = times_.lower_bound(
      end.last < run.last ? run.began : std::max(run.began, run.last_born - kLongestRelief));
  if (!end.time && time != times_.end()) end.time = *time;
  std::optional<End>& known = events_[run.event].end;
  // The End of an event without video names the highest segment, which may have overrun an earlier End.
  const auto is_of_later_event = [&](const End& late, const End& early) {
    return late.time && early.time && reopened_between(*early.time, *late.time);
  };
  if (!known || is_of_later_event(*known, end) || (known->last < end.last && !is_of_later_event(end, *known)))
    known = end;
}

}  // namespace mixcast
