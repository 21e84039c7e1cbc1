// The catalog's side that reads and writes a folder.
#include <fcntl.h>

#include <algorithm>

#include "origin/archive/catalog.h"
#include "origin/archive/disk.h"
#include "origin/archive/fields.h"
#include "origin/archive/kept/files.h"

namespace mixcast {
namespace {

std::string name_of(const RunNote& note) {
  const auto& [first, term, event] = note.run;
  const std::string name = fmt::format("{}-{:016x}-{:015}-{}-{}", event.ordinal, event.random, first, term,
                                       note.began.time_since_epoch() / 1ms);
  if (note.moved_from == 0) return name + ".run";
  return fmt::format("{}-{:015}-{}.moved", name, note.moved_from, note.born_before.time_since_epoch() / 1ms);
}

std::optional<RunNote> parse_name(const Path& file) {
  const bool is_move = file.extension() == ".moved";
  if (!is_move && file.extension() != ".run") return std::nullopt;
  const std::string name = file.stem();
  Fields fields{name};
  const EventId event{fields.u32(), fields.hex()};
  RunNote note{{fields.number(), static_cast<Term>(fields.number(kLastTerm)), event}, fields.ms()};
  if (is_move) {
    note.moved_from = fields.number();
    note.born_before = fields.ms();
  }
  return fields.ok() ? std::optional{note} : std::nullopt;
}

Result<StoredRuns> read_runs(const Path& folder) {
  return summarize_archive(folder).map([](const std::vector<ChunkSummary>& chunks) {
    StoredRuns runs;
    for (const ChunkSummary& chunk : chunks) runs.add(chunk);
    return runs;
  });
}

bool has_long_break(const std::set<EventTime>& births, EventTime from, EventTime to) {
  for (auto born = births.upper_bound(from); born != births.end() && *born < to; from = *born++) {
    if (*born - from > kLongestBreak) return true;
  }
  return to - from > kLongestBreak;
}

// The spares' marks are many, so they are read only if a break needs them: any, or the one `only_before` that
// birth.
Result<Catalog> catalog_with_spares(const Path& folder, StoredRuns runs, Notes notes,
                                    const Result<std::set<RunNote>>& run_notes,
                                    std::optional<EventTime> only_before) {
  if (!run_notes) return fail("{}", run_notes.error());
  std::optional<Result<std::set<EventTime>>> births;
  const auto silence = [&](EventTime from, EventTime to) {
    if (only_before.value_or(to) != to) return true;
    if (!births) births = births_of_kept(folder);
    return !*births || has_long_break(**births, from, to);
  };
  Catalog catalog{std::move(runs), std::move(notes), *run_notes, silence};
  if (births && !*births) return fail("{}", births->error());
  return catalog;
}

std::uint32_t highest_ordinal(const Catalog& catalog) {
  std::uint32_t highest = 0;
  for (const StoredRun& each : catalog.runs()) highest = std::max(highest, each.id.event.ordinal);
  for (const Note& note : catalog.notes().of_terms) highest = std::max(highest, note.event.ordinal);
  return highest;
}

// The catalog has `first` as a run without an event.
std::optional<EventId> event_continued_by(const Catalog& catalog, const Segment& first) {
  const StoredRun& run = *catalog.run_below(first.id);
  const Catalog::Entry& event = catalog.events()[run.event];
  if (event.is_moved) return std::nullopt;  // Its ordinal may be an earlier event's too.
  if (std::ranges::count(catalog.runs(), run.event, &StoredRun::event) > 1)
    return with_number(event.id, event.number);

  // An old or empty disk has missed that event's beginning.
  const EventId heard_of = first.run.event;
  const bool is_last =
      run.event > 0 && catalog.events()[run.event - 1].id == heard_of && !catalog.events()[run.event - 1].end;
  if ((is_last || heard_of.ordinal > highest_ordinal(catalog)) && !run.follows_end() &&
      first.born - first.known.born <= kLongestBreak)
    return heard_of;
  return std::nullopt;
}

// Whether etcd, a partner or the key's mark has that event as under way.
bool has_heard_of(EventNumber number, const Segment& first) {
  const EventId heard_of = first.run.event;
  return outlasts_breaks(heard_of) && number_of(heard_of) == number && first.known.born != EventTime{};
}

// Only an End parts an event, however long its break was, or seems by a wrong clock.
std::optional<EventId> open_event_with(EventNumber number, const Catalog& catalog, const Segment& first) {
  const StoredRun& run = *catalog.run_below(first.id);
  if (run.follows_end()) return std::nullopt;
  const EventId heard_of = first.run.event;
  if (heard_of.ordinal > highest_ordinal(catalog))
    return has_heard_of(number, first) ? std::optional{heard_of} : std::nullopt;
  if (run.event == 0) return std::nullopt;
  const Catalog::Entry& last = catalog.events()[run.event - 1];
  const EventId id = with_number(last.id, last.number);
  if (!outlasts_breaks(id) || last.number != number || last.end || last.is_moved) return std::nullopt;
  return id;
}

EventId choose_from(const Catalog& catalog, const Segment& first, const Occasion& occasion) {
  const std::uint64_t fresh = Reader{fresh_seed()}.u64() << 32 | kNumbered;
  const EventId heard_of = first.run.event;
  std::optional<EventId> id = event_continued_by(catalog, first);
  if (!id) id = open_event_with(occasion.event, catalog, first);
  if (id) {
    if (id->random == 0) id->random = fresh;
    const bool is_ours =
        number_of(*id) == 0 ? id->ordinal > occasion.closed_ordinal : number_of(*id) == occasion.event;
    if (is_ours || occasion.event == 0) return *id;
    if (first.joint == Joint::kExact) return with_number(*id, occasion.event);
    if (has_heard_of(occasion.event, first)) return heard_of;
  }
  const std::uint32_t counted =
      id ? id->ordinal + 1 : catalog.events()[catalog.run_below(first.id)->event].id.ordinal;
  const std::uint32_t used = std::max({highest_ordinal(catalog), heard_of.ordinal, occasion.closed_ordinal});
  return with_number({std::max(counted, used + 1), fresh}, occasion.event);
}

}  // namespace

Result<> write_run_note(const Path& folder, const RunNote& note) {
  const Path path = folder / name_of(note);
  if (Fd{::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644)} &&
      (note.moved_from == 0 || Disk{}.sync_entry(path)))
    return {};
  return fail_errno("cannot write {}", path.string());
}

Result<std::set<RunNote>> read_run_notes(const Path& folder) {
  std::set<RunNote> notes;
  std::error_code error;
  for (std::filesystem::directory_iterator entry{folder, error}, end; entry != end; entry.increment(error)) {
    if (const auto note = parse_name(entry->path())) notes.insert(*note);
  }
  if (error) return fail("cannot read {}: {}", folder.string(), error.message());
  return notes;
}

Result<bool> was_silent(const Path& folder, EventTime from, EventTime to) {
  return births_of_kept(folder).map(
      [&](const std::set<EventTime>& births) { return has_long_break(births, from, to); });
}

Result<Catalog> make_catalog(const Path& folder, StoredRuns runs, Notes notes,
                             const Result<std::set<RunNote>>& run_notes) {
  return catalog_with_spares(folder, std::move(runs), std::move(notes), run_notes, std::nullopt);
}

Result<Catalog> read_catalog(const Path& folder) {
  const auto run_notes = read_run_notes(folder);
  return read_runs(folder).and_then([&](StoredRuns runs) {
    return read_notes(folder).and_then(
        [&](Notes notes) { return make_catalog(folder, std::move(runs), std::move(notes), run_notes); });
  });
}

Result<EventId> choose_event(const Path& folder, const Segment& first, const Occasion& occasion) {
  return read_runs(folder).and_then([&](StoredRuns runs) {
    const StoredRun run{{.first = first.id}, first.id,       first.id,   first.born,
                        first.born,          first.previous, first.joint};
    runs.all.insert(std::ranges::upper_bound(runs.all, run.first, {}, &StoredRun::first), run);
    // A failover must not wait for the spares' marks to be read, and earlier runs have made their choice.
    const auto with_run = [&](Notes notes) {
      return catalog_with_spares(folder, std::move(runs), std::move(notes), read_run_notes(folder),
                                 first.born);
    };
    return read_notes(folder).and_then(with_run).map(
        [&](const Catalog& catalog) { return choose_from(catalog, first, occasion); });
  });
}

}  // namespace mixcast
