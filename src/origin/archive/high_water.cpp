#include "origin/archive/high_water.h"

#include <ranges>

#include "origin/archive/old_formats.h"

namespace mixcast {

void HighWater::add(const Segment& segment) {
  if (segment.born >= time)
    std::tie(time, born, event) = std::tuple{segment.born, segment.born, segment.run.event};
  if (segment.id > number) std::tie(number, term) = std::pair{segment.id, term_of(segment)};
}

void HighWater::add(const HighWater& other) {
  *this = {std::max(number, other.number), std::max(term, other.term), std::max(time, other.time),
           std::max(born, other.born), other.event.ordinal > event.ordinal ? other.event : event};
}

Result<HighWater> read_high_water(const Path& folder) {
  const auto files = list_archive(folder);
  if (!files) return fail("{}", files.error());
  HighWater water;
  for (std::uint64_t passed = 0; const ChunkFile& file : std::views::reverse(*files)) {
    if (water.time && passed > kEnclosedBytes) break;
    passed += file.bytes;
    const auto chunk = read_chunk(file.path, file.synced);
    if (!chunk) return fail("{}", chunk.error());
    for (const Segment& segment : chunk->segments) water.add(segment);
  }
  return water;
}

}  // namespace mixcast
