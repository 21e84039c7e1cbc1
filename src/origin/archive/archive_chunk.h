#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/segment.h"
#include "platform/os/system.h"

namespace mixcast {

// An archive is a folder of chunks, each named FIRST-SALT-5.chunk for its first segment, a random salt and
// the format. The first format has no number, and no `previous`. The second has no joints, and the third no
// takes or runs. The fourth has the same records as the fifth, and fewer markers beside them. A chunk is a
// series of records of one run. A record, little-endian:
//
//   "MXSG" | tag (8) | size of the rest (4) | segment (6) | birth in µs (8) | flags (1) | [previous (6)] |
//   [joint (1) | known number (6) | its birth (8)] | [take (8) | offset in it (8)] |
//   [the run's first number (6) | term (4) | the event's ordinal (4) | its random id (8)] | media
//
// The tag is SipHash-2-4 of what follows it, keyed by the salt and the record's offset. A reader that has
// lost its place searches through media for the next record, and an encoder, which never sees the salt,
// cannot make media pass for one. The salt is in the name so that no damage to the file can take it.
// FIRST.segments is the earlier format, with a CRC-32C (4) for a tag. It is read, but no longer written.
//
// The flags mark a keyframe, and the first record of each commit: all that lies before such a record had been
// synced. That tells damage from a write that was torn, whose pages may have reached the disk in any order.
// They also say whether Segment::previous is the number before, is written out, or is not known, and
// which of the other fields in brackets are there.
//
// What an origin has copied from its partners is in chunks too, in a folder inside its own.

// Every earlier program refuses a chunk of a later format. So this rises with whatever one would misread in a
// folder: a field, a marker or a checksum.
inline constexpr int kFormat = 5;

inline constexpr std::size_t kChunkBytes = 16 << 20;  // At most; only its last commit ends beyond that.

// A rotten record's copy is in a chunk of its own, which the rotten one's numbers enclose. So a search by
// number must look this far back among the chunks that begin lower.
inline constexpr std::size_t kEnclosedBytes = kChunkBytes * 3 / 2;

enum class Salt : std::uint64_t {};

// Only the newest chunk may have one, unless it is damaged. Of an unreadable one the disk refuses a part.
enum class Tail { kNone, kZeros, kTorn, kUnreadable };

struct Chunk {
  std::vector<Segment> segments;
  std::vector<std::size_t> offsets;  // Of their records.
  std::vector<std::size_t> damage;   // Where unreadable bytes begin that had been synced.
  std::size_t end = 0;               // Of the last of `segments`.
  Tail tail = Tail::kNone;           // What follows `end`.
  bool tail_has_records = false;
};

[[nodiscard]] std::size_t record_bytes(const Segment& segment);
// The records of one commit, to be written at `offset`.
Bytes encode_commit(std::span<const Segment> segments, Salt salt, std::size_t offset);
// Without a salt, in the earlier format. Unreadable bytes in the last commit are taken for a torn write, and
// what follows them for a part of it, unless that is numbered up to `synced`, which is known to have been.
Chunk parse_chunk(ByteView bytes, std::optional<Salt> salt, SegmentId synced = -1);
// A page that the disk refuses is damage like any other. It fails if the disk refuses all of the file.
Result<Chunk> read_chunk(const Path& path, SegmentId synced = -1);
// Of a file that was opened under that name.
Result<Chunk> read_chunk(const Fd& file, const Path& path, SegmentId synced);
// Visits the readable records from `offset` on, each with its own offset, until `visit` returns false. It
// reads little more of the file than those.
Result<> read_records(const Path& path, std::size_t offset,
                      const std::function<bool(Segment, std::size_t)>& visit);

inline constexpr SegmentId kAllSynced = INT64_MAX;

struct ChunkName {
  Salt salt{};
  int format = kFormat;
};
// Nothing for a chunk without a salt, or of a later format.
std::optional<ChunkName> parse_chunk_name(const Path& path);
Path chunk_path(const Path& folder, SegmentId first, Salt salt, int format = ChunkName{}.format);
SegmentId first_in_chunk(const Path& path);
// Whether it is of format 4 or later.
bool names_runs(const Path& path);
// That of its first record, unless that is damaged.
std::optional<EventTime> birth_in_chunk(const Path& path);
// Of one folder, oldest first.
Result<std::vector<Path>> list_chunks(const Path& folder);

inline Path copies_in(const Path& folder) { return folder / "copies"; }

struct ChunkFile {
  Path path;
  SegmentId first = 0;
  std::uint64_t bytes = 0;
  bool may_be_torn = false;
  SegmentId synced = kAllSynced;  // See parse_chunk().
};

// Its first record and its last ones. It reads the whole chunk only if one of its ends is damaged.
Result<Chunk> read_chunk_edges(const ChunkFile& file);

// The one view of an archive: its own chunks and its copies, in the order of their first numbers.
Result<std::vector<ChunkFile>> list_archive(const Path& folder);

}  // namespace mixcast
