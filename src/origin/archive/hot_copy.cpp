#include "origin/archive/hot_copy.h"

#include "media/skew.h"
#include "origin/archive/evidence.h"
#include "origin/archive/kept/files.h"
#include "origin/archive/newest.h"

namespace mixcast {
namespace {

// A chunk that is being written has zeros ahead until it is full. A start after a crash cuts them off.
bool was_cut_by_a_start(const Path& folder) {
  const auto paths = list_chunks(folder).value_or(std::vector<Path>{});
  if (paths.empty()) return false;
  const auto last = read_chunk(paths.back());
  if (!last || last->tail != Tail::kNone || last->segments.empty()) return false;
  const bool opens_run = last->segments.front().id == last->segments.front().run.first;
  const std::size_t full = opens_run || paths.size() < 2 ? kChunkBytes : size_of(paths.end()[-2]);
  return last->end + 2 * kMaxSegmentBytes < full;
}

// Before format 5, only a stop or a start after the last run tells. Before format 4, no folder shows that it
// is a copy.
bool was_in_use(const Path& folder, const Catalog& catalog) {
  if (const Newest::Use use = Newest{folder}.use(); use != Newest::Use::kUnsaid)
    return use == Newest::Use::kRunning;
  if (catalog.runs().empty()) return false;
  const StoredRun& last = catalog.runs().back();
  return last.id.first != 0 && !catalog.notes().stops.contains(last.last) && !was_cut_by_a_start(folder);
}

// Nothing if the folder is no hot copy, or all that it has is ended.
Result<std::optional<EventTime>> find_open_end(const Path& folder, const Catalog& catalog) {
  if (!is_marked_alone(folder) || !is_copy(folder) || !was_in_use(folder, catalog)) return std::nullopt;
  if (!catalog.events().empty() && !catalog.events().back().end) return catalog.events().back().last_born;
  return births_of_kept(folder).map([&](const std::set<EventTime>& births) {
    const bool is_open = !births.empty() && !catalog.ended_between(*births.rbegin(), EventTime::max());
    return is_open ? std::optional{*births.rbegin()} : std::nullopt;
  });
}

}  // namespace

Result<> note_hot_copy(const Path& folder) {
  if (!is_copy(folder)) return {};
  return read_catalog(folder)
      .and_then(std::bind_front(find_open_end, folder))
      .and_then([&](std::optional<EventTime> end) {
        return end ? write_note(folder, NoteKind::kCopied, end->time_since_epoch() / 1ms) : Result<>{};
      });
}

Result<std::set<EventTime>> ends_of_hot_copies(const Path& folder, std::span<const Clip> playlist,
                                               const Catalog& catalog) {
  if (playlist.empty()) return {};
  const auto open_end = find_open_end(folder, catalog);
  // Afterwards, since a start may have come in between.
  const auto notes = read_notes(folder);
  if (!open_end || !notes) return fail("{}", open_end ? notes.error() : open_end.error());
  std::set<EventTime> ends;
  if (*open_end) ends.insert(**open_end);
  for (const Note& note : notes->unsettled(NoteKind::kCopied)) ends.emplace(note.number * 1ms);
  const auto [first, last] = std::ranges::minmax_element(playlist, {}, &Clip::born);
  std::erase_if(ends, [first = first->born, last = last->born, &catalog](EventTime end) {
    return end + 1ms < first || end > last + kMostSkew || catalog.ended_between(last, end);
  });
  return ends;
}

}  // namespace mixcast
