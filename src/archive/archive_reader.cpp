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

}  // namespace

Result<> read_archive(const Path& folder, const std::function<Result<>(const Segment&)>& visit) {
  const auto paths = list_chunks(folder);
  if (!paths) return fail("{}", paths.error());
  Result<> outcome;
  for (const Path& path : *paths) {
    const auto chunk = read_live_chunk(path);
    if (outcome)
      outcome =
          chunk.and_then([&](const Chunk& read) { return check_intact(path, read, path == paths->back()); });
    if (!chunk) continue;
    for (const Segment& segment : chunk->segments) {
      if (auto visited = visit(segment); !visited) return visited;
    }
  }
  return outcome;
}

Result<> prune_archive(const Path& folder, std::uint64_t keep_bytes) {
  const auto paths = list_chunks(folder);
  if (!paths) return fail("{}", paths.error());
  std::size_t doomed = paths->size();
  std::error_code error;
  for (std::uint64_t kept = 0; doomed > 0; --doomed) {
    kept += std::filesystem::file_size((*paths)[doomed - 1], error);
    if (error) return fail("cannot read {}: {}", (*paths)[doomed - 1].string(), error.message());
    if (kept > keep_bytes && doomed < paths->size()) break;
  }
  for (const Path& path : std::span{*paths}.first(doomed)) {
    if (::unlink(path.c_str()) != 0) return fail_errno("cannot remove {}", path.string());
  }
  return {};
}

}  // namespace mixcast
