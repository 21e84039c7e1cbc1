#include "archive/archive_reader.h"

#include <map>
#include <ranges>

#include "archive/archive_chunk.h"
#include "archive/seam.h"
#include "base/term.h"

namespace mixcast {
namespace {

struct Listed {
  Path path;
  SegmentId first = 0;
  bool may_be_torn = false;
  SegmentId superseded_from = SegmentRange{}.last;  // Its term's seam.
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

// A term's segments within the seam's reach of `time`, and the next one if there is any.
std::vector<Segment> segments_around(std::span<const Listed> term, EventTime time) {
  std::map<SegmentId, Segment> around;
  for (const Listed& listed : std::views::reverse(term)) {
    Chunk chunk = read_chunk(listed.path).value_or(Chunk{});
    if (!chunk.segments.empty() && chunk.segments.back().born < time - kSeamReach) break;
    for (Segment& segment : chunk.segments) {
      const Duration after = segment.born - time;
      if (after >= -kSeamReach) around.emplace(segment.id, std::move(segment));
      if (after > kSeamReach) break;
    }
    while (around.size() > 1 && std::next(around.rbegin())->second.born > time + kSeamReach)
      around.erase(around.rbegin()->first);
  }
  std::vector<Segment> segments;
  for (auto& entry : around) segments.push_back(std::move(entry.second));
  return segments;
}

// A chunk's numbers are consecutive, so a term begins with one.
std::size_t start_of_last_term(std::span<const Listed> chunks) {
  std::size_t start = chunks.size() - 1;
  while (start > 0 && !is_new_term(chunks[start - 1].first, chunks[start].first)) --start;
  return start;
}

// A term yields to the later one that begins earliest.
void find_takeovers(std::span<Listed> chunks) {
  std::vector<Segment> successor;
  while (!chunks.empty()) {
    const std::span term = chunks.subspan(start_of_last_term(chunks));
    chunks = chunks.first(chunks.size() - term.size());
    if (!successor.empty()) {
      const auto seam = find_seam(segments_around(term, successor.front().born), successor);
      for (Listed& listed : term) listed.superseded_from = seam.value_or(listed.superseded_from);
    }
    if (chunks.empty()) return;
    std::vector<Segment> start = read_chunk(term.front().path).value_or(Chunk{}).segments;
    if (!start.empty() && (successor.empty() || start.front().born < successor.front().born))
      successor = std::move(start);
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
      if (!range.contains(segment.id) || segment.id >= listed.superseded_from) continue;
      range.first = segment.id + 1;  // It may have been copied twice.
      if (auto visited = visit(segment); !visited) return visited;
    }
  }
  return outcome;
}

}  // namespace mixcast
