#pragma once

#include <vector>

#include "base/segment.h"
#include "os/system.h"

namespace mixcast {

// An archive is a folder of chunks, each named for its first segment. A chunk is a run of records.
// A record, little-endian:
//
//   "MXSG" | CRC-32C of the rest (4) | media size (4) | segment (6) | birth in µs (8) | flags (1) | media
//
// The CRC starts from the record's offset, so media that looks like a record cannot pass for one.
// The flags mark a keyframe, and the first record of each commit: all that lies before such a record had been
// synced. That tells damage from a write that was torn, whose pages may have reached the disk in any order.

inline constexpr std::size_t kChunkBytes = 16 << 20;  // A commit that begins beyond this goes to a new chunk.

// Only the newest chunk may have one.
enum class Tail { kNone, kZeros, kTorn };

struct Chunk {
  std::vector<Segment> segments;
  std::vector<std::size_t> damage;  // Where unreadable bytes begin that had been synced.
  std::size_t end = 0;              // Of the last of `segments`.
  Tail tail = Tail::kNone;          // What follows `end`.
};

// The records of one commit, to be written at `offset`.
Bytes encode_commit(std::span<const Segment> segments, std::size_t offset);
Chunk parse_chunk(ByteView bytes);
Result<Chunk> read_chunk(const Path& path);

Path chunk_path(const Path& folder, SegmentId first);
// Oldest first.
Result<std::vector<Path>> list_chunks(const Path& folder);

}  // namespace mixcast
