#include "archive/retention.h"

namespace mixcast {
namespace {

// Three chunks are a surplus of up to one part each: the oldest that is needed, and the two that are open.
constexpr std::uint64_t kParts = 48;
constexpr std::uint64_t kSmallestChunk = 32 << 10;
// Left free, for the next chunk and for the machine's other programs.
constexpr std::uint64_t kChunksInReserve = 4;

// The writer of the own segments, that of the copies and `archive prune` may all be at it.
bool remove_chunk(const ChunkFile& file) { return ::unlink(file.path.c_str()) == 0 || errno == ENOENT; }

}  // namespace

std::size_t Retention::make_room(const Path& folder, Disk& disk) const {
  std::uint64_t allowance = keep_bytes.value_or(UINT64_MAX);
  const auto free = [&] { return oldest_gives_way ? disk.free_bytes(folder) : std::nullopt; };
  if (const auto now = free()) allowance = std::min(allowance, *now + archive_bytes(folder));
  const std::size_t size = std::clamp<std::uint64_t>(allowance / kParts, kSmallestChunk, kChunkBytes);
  // The other writer's open chunk may be all zeros.
  if (keep_bytes) prune_archive(folder, *keep_bytes + size).or_else(warn);
  while (free().value_or(UINT64_MAX) < kChunksInReserve * size && give_way(folder)) continue;
  return size;
}

bool Retention::give_way(const Path& folder) const {
  if (!oldest_gives_way) return false;
  const auto files = list_archive(folder);
  return files && files->size() > 1 && remove_chunk(files->front());
}

std::size_t prunable(std::span<const ChunkFile> oldest_first, std::uint64_t keep_bytes) {
  std::size_t doomed = oldest_first.size();
  for (std::uint64_t kept = 0; doomed > 0 && (kept == 0 || kept < keep_bytes);)
    kept += oldest_first[--doomed].bytes;
  return doomed;
}

Result<> prune_archive(const Path& folder, std::uint64_t keep_bytes) {
  const auto files = list_archive(folder);
  if (!files) return fail("{}", files.error());
  for (const ChunkFile& file : std::span{*files}.first(prunable(*files, keep_bytes))) {
    if (!remove_chunk(file)) return fail_errno("cannot remove {}", file.path.string());
  }
  return {};
}

std::uint64_t archive_bytes(const Path& folder) {
  std::uint64_t sum = 0;
  for (const ChunkFile& file : list_archive(folder).value_or(std::vector<ChunkFile>{})) sum += file.bytes;
  return sum;
}

}  // namespace mixcast
