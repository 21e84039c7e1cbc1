#include "archive/archive_reader.h"

#include "archive/archive_chunk.h"
#include "base/term.h"

namespace mixcast {
namespace {

struct Listed {
  Path path;
  SegmentId first = 0;
  bool may_be_torn = false;
  EventTime superseded_from = EventTime::max();  // The first birth of any later term.
};

// A reader that an origin overtakes sees zeros with records behind them. Real damage is there a second time.
Result<Chunk> read_live_chunk(const Path& path) {
  Result<Chunk> chunk = read_chunk(path);
  for (std::vector<std::size_t> seen; chunk && !chunk->damage.empty() && chunk->damage != seen;) {
    seen = chunk->damage;
    chunk = read_chunk(path);
  }
  return chunk;
}

Result<> check_intact(const Listed& listed, const Chunk& chunk) {
  if (chunk.damage.empty() && (listed.may_be_torn || chunk.tail == Tail::kNone)) return {};
  return fail("{} is damaged at byte {}: segments are missing there", listed.path.string(),
              chunk.damage.empty() ? chunk.end : chunk.damage.front());
}

// Copies are not written in the order of their numbers, so a crash may have torn any of them.
Result<std::vector<Listed>> list_with_copies(const Path& folder) {
  return list_chunks(folder).map([&](const std::vector<Path>& own) {
    std::vector<Listed> all;
    for (const Path& path : own) all.push_back({path, first_in_chunk(path), path == own.back()});
    for (const Path& path : list_chunks(copies_in(folder)).value_or(std::vector<Path>{}))
      all.push_back({path, first_in_chunk(path), true});
    std::ranges::stable_sort(all, {}, &Listed::first);
    return all;
  });
}

// A chunk's numbers are consecutive, so a term begins with one.
void find_takeovers(std::span<Listed> chunks) {
  for (std::size_t i = chunks.size(); i-- > 1;) {
    EventTime& from = chunks[i - 1].superseded_from = chunks[i].superseded_from;
    if (!is_new_term(chunks[i - 1].first, chunks[i].first)) continue;
    const auto chunk = read_chunk(chunks[i].path);
    if (chunk && !chunk->segments.empty()) from = std::min(from, chunk->segments.front().born);
  }
}

std::span<const Listed> chunks_with(std::span<const Listed> chunks, SegmentRange range) {
  while (chunks.size() > 1 && chunks[1].first <= range.first) chunks = chunks.subspan(1);
  while (!chunks.empty() && chunks.back().first > range.last) chunks = chunks.first(chunks.size() - 1);
  return chunks;
}

}  // namespace

Result<> read_archive(const Path& folder, const std::function<Result<>(const Segment&)>& visit,
                      SegmentRange range, Versions versions) {
  auto chunks = list_with_copies(folder);
  if (!chunks) return fail("{}", chunks.error());
  if (versions == Versions::kElected) find_takeovers(*chunks);
  Result<> outcome;
  bool begun = false;
  for (const Listed& listed : chunks_with(*chunks, range)) {
    const auto chunk = read_live_chunk(listed.path);
    if (!begun && !chunk && ::access(listed.path.c_str(), F_OK) != 0)
      continue;  // Pruned since it was listed.
    begun = true;
    if (outcome) outcome = chunk.and_then([&](const Chunk& read) { return check_intact(listed, read); });
    if (!chunk) continue;
    for (const Segment& segment : chunk->segments) {
      if (!range.contains(segment.id) || segment.born >= listed.superseded_from) continue;
      range.first = segment.id + 1;  // It may have been copied twice.
      if (auto visited = visit(segment); !visited) return visited;
    }
  }
  return outcome;
}

}  // namespace mixcast
