#pragma once

#include "origin/archive/archive_chunk.h"

namespace mixcast {

// Says what each chunk holds, so that neither a start nor an export has to read the whole archive.
//
// The file `index` is only a cache, and proves nothing about the records. An entry counts while its chunk has
// the same name and size. A chunk without one is summarized from its first and last record. An entry,
// little-endian, is a size (4) and the chunk's first record, with salt 0 at offset 0 and this for its media:
//
//   size of the name (1) | name | size of the chunk (4) | last number (6) | its birth in µs (8) |
//   for each keyframe: number (6) | birth in µs (8) | offset of its record (4)

struct ChunkSummary {
  struct Keyframe {
    SegmentId number = 0;
    EventTime born;
    std::size_t offset = 0;

    bool operator==(const Keyframe&) const = default;
  };

  // For each record in turn.
  void add(const Segment& segment, std::size_t offset);

  ChunkFile file;
  Segment head;  // Without its media.
  SegmentId last = -1;
  EventTime last_born;
  std::vector<Keyframe> keyframes;  // All of them if `indexed`.
  bool indexed = false;
};

[[nodiscard]] ChunkSummary summarize(const ChunkFile& file, const Chunk& chunk);
// In the order of list_archive(), without the chunks in which nothing can be read.
Result<std::vector<ChunkSummary>> summarize_archive(const Path& folder);

// For a chunk that will not grow. Any thread or process may call it. A failure only costs a later read.
void add_to_index(const Path& folder, const ChunkSummary& summary);
// Drops the entries that are damaged, or whose chunks are gone.
void compact_index(const Path& folder);

// The entries up to the first that is damaged. Their paths are file names.
[[nodiscard]] std::vector<ChunkSummary> parse_index(ByteView bytes);

}  // namespace mixcast
