#include "origin/archive/scope.h"

namespace mixcast {
namespace {

bool begins_event(const ChunkSummary& before, const Segment& head) {
  if (head.previous != before.last) return false;
  if (head.joint == Joint::kBeginsEvent || head.joint == Joint::kFollowsEnd) return true;
  return head.run.event != before.head.run.event && head.born - before.last_born > kLongestBreak;
}

// The chunks that begin an event, and after which nothing is older than what came before.
std::set<std::size_t> clean_cuts(std::span<const ChunkSummary> chunks) {
  std::vector<EventTime> oldest_from(chunks.size() + 1, EventTime::max());
  for (std::size_t i = chunks.size(); i-- > 0;)
    oldest_from[i] = std::min(oldest_from[i + 1], chunks[i].head.born);
  std::set<std::size_t> cuts;
  EventTime newest = EventTime::min();
  SegmentId highest = 0;
  for (std::size_t i = 1; i < chunks.size(); ++i) {
    newest = std::max(newest, chunks[i - 1].last_born);
    highest = std::max(highest, chunks[i - 1].last);
    if (newest <= oldest_from[i] && highest < chunks[i].head.id &&
        begins_event(chunks[i - 1], chunks[i].head))
      cuts.insert(i);
  }
  return cuts;
}

// The chunks of an event with a moved run name several ordinals. One that is wanted brings in the others.
void add_moved(std::set<std::size_t>& wanted, std::span<const ChunkSummary> chunks, const RunNote& move) {
  std::set<std::size_t> of_event;
  for (std::size_t i = 0; i < chunks.size(); ++i) {
    const RunId& run = chunks[i].head.run;
    if (number_of(run.event) == number_of(move.run.event) ||
        (run.first == move.run.first && chunks[i].last >= move.moved_from))
      of_event.insert(i);
  }
  if (std::ranges::any_of(of_event, [&](std::size_t i) { return wanted.contains(i); }))
    wanted.merge(of_event);
}

}  // namespace

Scope scope_of(std::span<const ChunkSummary> chunks, const std::string& event,
               const std::set<RunNote>& run_notes) {
  std::set<std::size_t> wanted;
  for (std::size_t i = 0; i < chunks.size(); ++i) {
    const std::uint32_t ordinal = chunks[i].head.run.event.ordinal;
    if (event == "last" ? i + 1 == chunks.size() : ordinal != 0 && event == std::to_string(ordinal))
      wanted.insert(i);
  }
  for (const RunNote& note : run_notes) {
    if (note.moved_from != 0) add_moved(wanted, chunks, note);
  }
  Scope scope;
  if (wanted.empty()) return scope;
  const std::set<std::size_t> cuts = clean_cuts(chunks);
  if (const auto above = cuts.upper_bound(*wanted.begin()); above != cuts.begin()) {
    const ChunkSummary& before = chunks[*std::prev(above) - 1];
    scope.numbers.first = before.head.id;
    scope.from = before.head.born;
  }
  if (const auto after = cuts.upper_bound(*wanted.rbegin()); after != cuts.end()) {
    scope.numbers.last = chunks[*after].last;
    scope.to = chunks[*after].last_born;
  }
  return scope;
}

Scope scope_between(std::span<const ChunkSummary> chunks, EventTime from, EventTime to) {
  Scope scope;
  for (const ChunkSummary& chunk : chunks) {
    if (chunk.last_born > from) break;
    std::tie(scope.numbers.first, scope.from) = std::pair{chunk.head.id, chunk.head.born};
  }
  for (auto chunk = chunks.rbegin(); chunk != chunks.rend() && chunk->head.born > to; ++chunk)
    std::tie(scope.numbers.last, scope.to) = std::pair{chunk->last, chunk->last_born};
  return scope;
}

}  // namespace mixcast
