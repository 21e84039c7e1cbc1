#include "archive/archive_chunk.h"

#include <isa-l/crc.h>

#include <algorithm>
#include <optional>

namespace mixcast {
namespace {

constexpr std::array<std::uint8_t, 4> kMagic = {'M', 'X', 'S', 'G'};
constexpr std::size_t kUncheckedBytes = 8;  // The magic and the CRC.
constexpr std::size_t kHeaderBytes = kUncheckedBytes + 19;
constexpr int kKeyframe = 1;
constexpr int kOpensCommit = 2;
constexpr std::string_view kExtension = ".segments";

struct Record {
  Segment segment;
  bool opens_commit = false;
};

std::uint32_t checksum(ByteView record, std::size_t offset) {
  const ByteView checked = record.subspan(kUncheckedBytes);
  return crc32_iscsi(const_cast<std::uint8_t*>(checked.data()), static_cast<int>(checked.size()), ~offset);
}

void write_record(ByteSpan record, std::size_t offset, const Segment& segment, bool opens_commit) {
  Writer body{record.subspan(kUncheckedBytes)};
  body.u32(segment.media.size());
  body.u48(segment.id);
  body.u64(segment.born.time_since_epoch().count());
  body.u8((segment.keyframe ? kKeyframe : 0) | (opens_commit ? kOpensCommit : 0));
  body.bytes(segment.media);
  Writer head{record};
  head.bytes(kMagic);
  head.u32(checksum(record, offset));
}

std::optional<Record> read_record(ByteView chunk, std::size_t offset) {
  Reader reader{chunk.subspan(offset)};
  if (!std::ranges::equal(reader.bytes(kMagic.size()), kMagic)) return std::nullopt;
  const std::uint32_t crc = reader.u32();
  const std::size_t size = reader.u32();
  const SegmentId id = reader.u48();
  const EventTime born{Duration{static_cast<std::int64_t>(reader.u64())}};
  const int flags = reader.u8();
  const ByteView media = reader.bytes(size);
  if (!reader.ok() || crc != checksum(chunk.subspan(offset, kHeaderBytes + size), offset))
    return std::nullopt;
  return Record{{id, born, (flags & kKeyframe) != 0, size, {media.begin(), media.end()}},
                (flags & kOpensCommit) != 0};
}

Tail kind_of(ByteView tail) {
  if (tail.empty()) return Tail::kNone;
  return std::ranges::any_of(tail, std::identity{}) ? Tail::kTorn : Tail::kZeros;
}

}  // namespace

Bytes encode_commit(std::span<const Segment> segments, std::size_t offset) {
  Bytes bytes;
  for (const Segment& segment : segments) {
    const std::size_t start = bytes.size();
    bytes.resize(start + kHeaderBytes + segment.media.size());
    write_record(ByteSpan{bytes}.subspan(start), offset + start, segment, start == 0);
  }
  return bytes;
}

Chunk parse_chunk(ByteView bytes) {
  Chunk chunk;
  std::vector<Segment> doubtful;  // Readable, but behind a hole that may be a torn write.
  for (std::size_t offset = 0; offset < bytes.size();) {
    auto record = read_record(bytes, offset);
    if (!record) {
      offset = std::ranges::search(bytes.subspan(offset + 1), kMagic).begin() - bytes.begin();
      continue;
    }
    const bool behind_hole = offset != chunk.end;
    offset += kHeaderBytes + record->segment.size;
    doubtful.push_back(std::move(record->segment));
    if (behind_hole && !record->opens_commit) continue;
    if (behind_hole) chunk.damage.push_back(chunk.end);
    std::ranges::move(doubtful, std::back_inserter(chunk.segments));
    doubtful.clear();
    chunk.end = offset;
  }
  chunk.tail = kind_of(bytes.subspan(chunk.end));
  return chunk;
}

Result<Chunk> read_chunk(const Path& path) { return read_file(path, 4 * kChunkBytes).map(parse_chunk); }

Path chunk_path(const Path& folder, SegmentId first) {
  return folder / fmt::format("{:015}{}", first, kExtension);
}

Result<std::vector<Path>> list_chunks(const Path& folder) {
  std::vector<Path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry{folder, error}, end; entry != end; entry.increment(error)) {
    if (entry->path().extension() == kExtension) paths.push_back(entry->path());
  }
  if (error) return fail("cannot read {}: {}", folder.string(), error.message());
  std::ranges::sort(paths);
  return paths;
}

}  // namespace mixcast
