#include "archive/archive_reader.h"

#include "archive/archive_chunk.h"

namespace mixcast {
namespace {

// A reader that an origin overtakes sees zeros with records behind them. Real damage is there a second time.
Result<Chunk> read_live_chunk(const Path& path) {
  Result<Chunk> chunk = read_chunk(path);
  for (std::vector<std::size_t> seen; chunk && !chunk->damage.empty() && chunk->damage != seen;) {
    seen = chunk->damage;
    chunk = read_chunk(path);
  }
  return chunk;
}

Result<> check_intact(const Path& path, const Chunk& chunk, bool newest) {
  if (chunk.damage.empty() && (newest || chunk.tail == Tail::kNone)) return {};
  return fail("{} is damaged at byte {}: segments are missing there", path.string(),
              chunk.damage.empty() ? chunk.end : chunk.damage.front());
}

std::span<const Path> chunks_with(std::span<const Path> paths, SegmentRange range) {
  while (paths.size() > 1 && first_in_chunk(paths[1]) <= range.first) paths = paths.subspan(1);
  while (!paths.empty() && first_in_chunk(paths.back()) > range.last) paths = paths.first(paths.size() - 1);
  return paths;
}

}  // namespace

Result<> read_archive(const Path& folder, const std::function<Result<>(const Segment&)>& visit,
                      SegmentRange range) {
  const auto paths = list_chunks(folder);
  if (!paths) return fail("{}", paths.error());
  Result<> outcome;
  bool begun = false;
  for (const Path& path : chunks_with(*paths, range)) {
    const auto chunk = read_live_chunk(path);
    if (!begun && !chunk && ::access(path.c_str(), F_OK) != 0) continue;  // Pruned since it was listed.
    begun = true;
    if (outcome)
      outcome =
          chunk.and_then([&](const Chunk& read) { return check_intact(path, read, path == paths->back()); });
    if (!chunk) continue;
    for (const Segment& segment : chunk->segments) {
      if (!range.contains(segment.id)) continue;
      if (auto visited = visit(segment); !visited) return visited;
    }
  }
  return outcome;
}

}  // namespace mixcast
