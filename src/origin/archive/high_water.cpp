#include "origin/archive/high_water.h"

#include <ranges>

#include "origin/archive/old_formats.h"

namespace mixcast {

void HighWater::add(const Segment& segment) {
  const Term its_term = term_of(segment);
  // A number that seems ahead of its birth may be a day behind it, in the next term.
  const EventTime numbered = its_term == 0 ? time_of(segment.id, 0) : segment.born;
  time = std::max(time, std::optional{std::max(segment.born, numbered)});
  if (segment.born >= born) std::tie(born, event) = std::pair{segment.born, segment.run.event};
  if (segment.id > number) std::tie(number, term) = std::pair{segment.id, its_term};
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
