#include "origin/archive/catalog.h"

#include <fcntl.h>

#include <sstream>

#include "origin/archive/kept/files.h"

namespace mixcast {
namespace {

// An End may be dated this much before the last segment that belongs to it.
constexpr Duration kDatingDoubt = 1s;

using Chunks = std::span<const ChunkSummary>;

std::string name_of(const RunNote& note) {
  const auto& [first, term, event] = note.run;
  return fmt::format("{}-{:016x}-{:015}-{}-{}.run", event.ordinal, event.random, first, term,
                     note.began.time_since_epoch() / 1ms);
}

std::optional<RunNote> parse_name(std::string name) {
  std::ranges::replace(name, '-', ' ');
  std::istringstream fields{name};
  RunId run;
  std::int64_t ms = 0;
  fields >> run.event.ordinal >> std::hex >> run.event.random >> std::dec >> run.first >> run.term >> ms;
  if (!fields || (run.first | ms) >> 48 != 0) return std::nullopt;
  return RunNote{run, EventTime{ms * 1ms}};
}

bool follows_end(const Segment& first) {
  return first.previous != 0 && (first.joint == Joint::kBeginsEvent || first.joint == Joint::kFollowsEnd);
}

// Archives from before the notes have no record of their breaks.
void add_breaks_inside(const ChunkSummary& chunk, std::set<SegmentId>& borders) {
  if (chunk.last_born - chunk.head.born <= kLongestBreak) return;
  const std::vector<Segment> all = read_chunk(chunk.file.path, chunk.file.synced).value_or(Chunk{}).segments;
  for (std::size_t i = 1; i < all.size(); ++i) {
    if (all[i].born - all[i - 1].born > kLongestBreak) borders.insert(all[i - 1].id);
  }
}

// Formats 1 to 3 store no ordinals, so their events are counted by the ends and breaks between them.
std::uint32_t count_old_events(const Path& folder, Chunks chunks, const Notes& notes, SegmentId newest) {
  std::set<SegmentId> borders = notes.ends;
  borders.insert(notes.breaks.begin(), notes.breaks.end());
  for (const ChunkSummary* before = nullptr; const ChunkSummary& chunk : chunks) {
    const Segment& head = chunk.head;
    if (follows_end(head)) borders.insert(head.previous);
    if (head.joint == Joint::kExact)
      std::erase_if(borders, [&](SegmentId end) { return head.previous <= end && end < head.id; });
    if (before != nullptr && head.born - before->last_born > kLongestBreak &&
        longest_lull(folder, before->last_born, head.born) > kLongestBreak)
      borders.insert(before->last);
    add_breaks_inside(chunk, borders);
    before = &chunk;
  }
  borders.insert(newest);
  return borders.size();
}

// Whether an event was ended between that chunk and `next`. An exact splice takes an end back.
bool was_ended(Chunks chunks, const ChunkSummary& newest, const Segment& next, const Notes& notes) {
  if (next.joint == Joint::kExact) return false;
  // A server that ran a show alone may have numbered it below the end of an earlier event.
  const auto is_earlier = [&](const ChunkSummary& each) {
    return each.head.id <= next.previous && next.previous <= each.last &&
           each.head.run.event != newest.head.run.event;
  };
  if (follows_end(next) && next.previous >= newest.head.run.first && !notes.is_pruned(next.previous) &&
      std::ranges::none_of(chunks, is_earlier))
    return true;
  if (notes.ends.contains(newest.last) && next.previous >= newest.last) return true;
  const std::set<EventTime> times = notes.times_of_ends();
  const auto time = times.lower_bound(std::max(newest.head.born, newest.last_born - kDatingDoubt));
  return time != times.end() && *time < next.born;
}

EventId choose_among(const Path& folder, Chunks chunks, const Notes& notes, const Segment& first) {
  std::uint32_t highest = 0;
  for (const RunNote& note : read_run_notes(folder)) highest = std::max(highest, note.run.event.ordinal);
  for (const ChunkSummary& chunk : chunks) highest = std::max(highest, chunk.head.run.event.ordinal);
  const std::uint64_t random = Reader{fresh_seed()}.u64() | 1;
  // A disk may have heard of the ends of events that it has missed.
  const auto after_missed = [&](SegmentId last) {
    return static_cast<std::uint32_t>(std::distance(notes.ends.upper_bound(last), notes.ends.end()));
  };
  if (chunks.empty()) return {std::max(highest, after_missed(0)) + 1, random};

  const ChunkSummary& newest = *std::ranges::max_element(chunks, {}, [](const ChunkSummary& each) {
    return std::pair{each.last_born, each.last};
  });
  EventId current = newest.head.run.event;
  const bool is_counted = current.ordinal == 0;
  if (is_counted) current = {std::max(highest, count_old_events(folder, chunks, notes, newest.last)), random};
  const bool was_silent = first.born - newest.last_born > kLongestBreak &&
                          longest_lull(folder, newest.last_born, first.born) > kLongestBreak;
  if (!was_silent && !was_ended(chunks, newest, first, notes)) return current;

  // The first end from the highest stored number on is that of an event which is here.
  const SegmentId top = std::ranges::max(chunks, {}, &ChunkSummary::last).last;
  const std::uint32_t missed = is_counted ? 0 : std::max(after_missed(top - 1), 1U) - 1;
  return {std::max(highest, current.ordinal + missed) + 1, random};
}

}  // namespace

Result<> write_run_note(const Path& folder, const RunNote& note) {
  const Path path = folder / name_of(note);
  if (Fd{::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644)}) return {};
  return fail_errno("cannot write {}", path.string());
}

std::set<RunNote> read_run_notes(const Path& folder) {
  std::set<RunNote> notes;
  std::error_code error;
  for (std::filesystem::directory_iterator entry{folder, error}, end; entry != end; entry.increment(error)) {
    if (entry->path().extension() != ".run") continue;
    if (const auto note = parse_name(entry->path().stem())) notes.insert(*note);
  }
  return notes;
}

Result<EventId> choose_event(const Path& folder, const Segment& first) {
  return summarize_archive(folder).and_then([&](const std::vector<ChunkSummary>& chunks) {
    return read_notes(folder).map(
        [&](const Notes& notes) { return choose_among(folder, chunks, notes, first); });
  });
}

}  // namespace mixcast
