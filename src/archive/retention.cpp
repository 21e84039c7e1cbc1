#include "archive/retention.h"

#include "archive/archive_chunk.h"

namespace mixcast {
namespace {

// The oldest chunk that is needed and the one being written are each a surplus of up to one part.
constexpr std::uint64_t kParts = 32;
constexpr std::uint64_t kSmallestChunk = 32 << 10;
// Left free, for the next chunk and for the machine's other programs.
constexpr std::uint64_t kChunksInReserve = 4;

// A chunk that has just been pruned by someone else takes no room.
std::uint64_t size_of(const Path& path) {
  std::error_code error;
  const std::uint64_t size = std::filesystem::file_size(path, error);
  return error ? 0 : size;
}

}  // namespace

std::size_t Retention::make_room(const Path& folder, Disk& disk) const {
  std::uint64_t allowance = keep_bytes.value_or(UINT64_MAX);
  if (keep_bytes) prune_archive(folder, *keep_bytes).or_else(warn);
  const auto free = [&] { return oldest_gives_way ? disk.free_bytes(folder) : std::nullopt; };
  if (const auto now = free()) allowance = std::min(allowance, *now + archive_bytes(folder));
  const std::size_t size = std::clamp<std::uint64_t>(allowance / kParts, kSmallestChunk, kChunkBytes);
  while (free().value_or(UINT64_MAX) < kChunksInReserve * size && give_way(folder)) continue;
  return size;
}

bool Retention::give_way(const Path& folder) const {
  if (!oldest_gives_way) return false;
  const auto paths = list_chunks(folder);
  return paths && paths->size() > 1 && ::unlink(paths->front().c_str()) == 0;
}

Result<> prune_archive(const Path& folder, std::uint64_t keep_bytes) {
  const auto paths = list_chunks(folder);
  if (!paths) return fail("{}", paths.error());
  std::size_t doomed = paths->size();
  for (std::uint64_t kept = 0; doomed > 0 && (kept == 0 || kept < keep_bytes);)
    kept += size_of((*paths)[--doomed]);
  for (const Path& path : std::span{*paths}.first(doomed)) {
    if (::unlink(path.c_str()) != 0) return fail_errno("cannot remove {}", path.string());
  }
  return {};
}

std::uint64_t archive_bytes(const Path& folder) {
  std::uint64_t sum = 0;
  for (const Path& path : list_chunks(folder).value_or(std::vector<Path>{})) sum += size_of(path);
  return sum;
}

}  // namespace mixcast
