#include "origin/archive/archive_chunk.h"

#include <fcntl.h>
#include <isa-l/crc.h>
#include <sodium.h>
#include <sys/stat.h>

#include <algorithm>
#include <charconv>

#include "origin/archive/disk.h"
#include "origin/archive/fields.h"
#include "origin/archive/newest.h"

namespace mixcast {
namespace {

constexpr std::array<std::uint8_t, 4> kMagic = {'M', 'X', 'S', 'G'};
constexpr std::size_t kTagBytes = crypto_shorthash_siphash24_BYTES;
constexpr std::size_t kFieldBytes = 19;  // From the size to the flags.
constexpr int kKeyframe = 1;
constexpr int kOpensCommit = 2;
constexpr int kFollowsNumberBefore = 4;
constexpr int kNamesPrevious = 8;
constexpr int kNamesJoint = 16;
constexpr int kNamesSource = 32;
constexpr int kNamesRun = 64;
constexpr std::size_t kPreviousBytes = 6;
constexpr std::size_t kJointBytes = 15;
constexpr std::size_t kSourceBytes = 16;
constexpr std::size_t kRunBytes = 22;
constexpr std::size_t kEdgeBytes = kMaxSegmentBytes + 2048;  // More than any record.
constexpr std::string_view kExtension = ".chunk";
constexpr std::string_view kUnsaltedExtension = ".segments";

struct Record {
  Segment segment;
  bool opens_commit = false;
  std::size_t end = 0;
};

std::uint64_t tag_of(ByteView body, std::optional<Salt> salt, std::size_t offset) {
  if (!salt)
    return crc32_iscsi(const_cast<std::uint8_t*>(body.data()), static_cast<int>(body.size()), ~offset);
  std::array<std::uint8_t, crypto_shorthash_siphash24_KEYBYTES> key;
  Writer parts{key};
  parts.u64(static_cast<std::uint64_t>(*salt));
  parts.u64(offset);
  std::array<std::uint8_t, kTagBytes> tag;
  crypto_shorthash_siphash24(tag.data(), body.data(), body.size(), key.data());
  return Reader{tag}.u64();
}

bool names_previous(const Segment& segment) {
  return segment.previous != 0 && segment.previous != segment.id - 1;
}

bool names_joint(const Segment& segment) {
  return segment.joint != Joint::kUnsaid || segment.known.number != 0;
}

bool names_run(const Segment& segment) { return segment.run != RunId{}; }

std::size_t size_after_fields(const Segment& segment) {
  return (names_previous(segment) ? kPreviousBytes : 0) + (names_joint(segment) ? kJointBytes : 0) +
         (segment.source ? kSourceBytes : 0) + (names_run(segment) ? kRunBytes : 0) + segment.media.size();
}

void write_record(ByteSpan record, Salt salt, std::size_t offset, const Segment& segment, bool opens_commit) {
  Writer body{record.subspan(kMagic.size() + kTagBytes)};
  body.u32(size_after_fields(segment));
  body.u48(segment.id);
  write_time(body, segment.born);
  const int link = names_previous(segment) ? kNamesPrevious
                   : segment.previous != 0 ? kFollowsNumberBefore
                                           : 0;
  body.u8((segment.keyframe ? kKeyframe : 0) | (opens_commit ? kOpensCommit : 0) | link |
          (names_joint(segment) ? kNamesJoint : 0) | (segment.source ? kNamesSource : 0) |
          (names_run(segment) ? kNamesRun : 0));
  if (link == kNamesPrevious) body.u48(segment.previous);
  if (names_joint(segment)) {
    body.u8(static_cast<std::uint8_t>(segment.joint));
    body.u48(segment.known.number);
    write_time(body, segment.known.born);
  }
  if (segment.source) {
    body.u64(static_cast<std::uint64_t>(segment.source.take));
    body.u64(segment.source.offset);
  }
  if (names_run(segment)) {
    body.u48(segment.run.first);
    body.u32(segment.run.term);
    body.u32(segment.run.event.ordinal);
    body.u64(segment.run.event.random);
  }
  body.bytes(segment.media);
  Writer head{record};
  head.bytes(kMagic);
  head.u64(tag_of(body.written(), salt, offset));
}

// `chunk` lacks the first `skipped` bytes of its file.
std::optional<Record> read_record(ByteView chunk, std::optional<Salt> salt, std::size_t offset,
                                  std::size_t skipped = 0) {
  Reader reader{chunk.subspan(offset)};
  if (!std::ranges::equal(reader.bytes(kMagic.size()), kMagic)) return std::nullopt;
  const std::uint64_t tag = salt ? reader.u64() : reader.u32();
  const ByteView body = chunk.last(reader.remaining());
  const std::size_t size = reader.u32();
  const SegmentId id = reader.u48();
  const EventTime born = read_time(reader);
  const int flags = reader.u8();
  Reader rest{reader.bytes(size)};
  if (!reader.ok() || tag != tag_of(body.first(kFieldBytes + size), salt, skipped + offset))
    return std::nullopt;
  const SegmentId previous = (flags & kNamesPrevious) != 0         ? rest.u48()
                             : (flags & kFollowsNumberBefore) != 0 ? id - 1
                                                                   : 0;
  Reader joining{rest.bytes((flags & kNamesJoint) != 0 ? kJointBytes : 0)};
  const Joint joint{joining.u8()};
  const Witness known{joining.u48(), read_time(joining)};
  Reader taken{rest.bytes((flags & kNamesSource) != 0 ? kSourceBytes : 0)};
  const TakeOffset source{TakeId{taken.u64()}, read_below(taken, kOffsetLimit)};
  Reader running{rest.bytes((flags & kNamesRun) != 0 ? kRunBytes : 0)};
  const RunId run{running.u48(), running.u32(), {running.u32(), running.u64()}};
  const ByteView media = rest.bytes(rest.remaining());
  return Record{{id,
                 born,
                 (flags & kKeyframe) != 0,
                 media.size(),
                 {media.begin(), media.end()},
                 {},
                 previous,
                 joint,
                 known,
                 source,
                 run},
                (flags & kOpensCommit) != 0,
                chunk.size() - reader.remaining()};
}

std::string suffix_of(int format) { return format > 1 ? fmt::format("-{}", format) : ""; }

// A later format reads as the first, whose salt then does not fit.
int format_in(std::string_view stem) {
  int format = kFormat;
  while (!stem.ends_with(suffix_of(format))) --format;
  return format;
}

// Without its salt a chunk would read as one torn write, which a restart cuts off.
Result<std::optional<Salt>> salt_in_name(const Path& path) {
  if (path.extension() == kUnsaltedExtension) return std::nullopt;
  std::string name = path.stem();
  name.resize(name.size() - suffix_of(format_in(name)).size());
  const std::string digits = name.substr(name.find('-') + 1);
  std::uint64_t salt = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), salt, 16);
  if (fmt::format("{:016x}", salt) != digits)
    return fail("{} has been renamed, or is from a later version, and cannot be read", path.string());
  return Salt{salt};
}

std::size_t next_magic(ByteView bytes, std::size_t offset) {
  return std::ranges::search(bytes.subspan(offset + 1), kMagic).begin() - bytes.begin();
}

// A part of a file. Pages that the disk refuses are filled with what is neither a record nor zeros.
struct Pages {
  Bytes bytes;
  std::size_t refused_until = 0;
  int error = 0;  // If nothing could be read.
};

Pages read_pages(const Fd& file, std::size_t offset, std::size_t most) {
  constexpr std::size_t kPageBytes = 4096;
  struct stat status {};
  if (fstat(file.get(), &status) != 0) return {.error = errno};
  Pages pages{Bytes(std::min(most, std::max<std::size_t>(status.st_size, offset) - offset))};
  bool has_any = false;
  for (std::size_t done = 0; done < pages.bytes.size();) {
    const ByteSpan rest = ByteSpan{pages.bytes}.subspan(done);
    const ByteSpan page = rest.first(std::min(rest.size(), kPageBytes - (offset + done) % kPageBytes));
    const auto at = static_cast<off_t>(offset + done);
    ssize_t count = ::pread(file.get(), rest.data(), rest.size(), at);
    if (count < 0) count = ::pread(file.get(), page.data(), page.size(), at);
    if (count == 0) pages.bytes.resize(done);
    has_any = has_any || count > 0;
    done += count < 0 ? page.size() : count;
    if (count >= 0) continue;
    pages.error = errno;
    pages.refused_until = done;
    std::ranges::fill(page, 0xff);
  }
  if (has_any) pages.error = 0;
  return pages;
}

Bytes read_edge(const Fd& file, std::size_t offset, std::size_t size = kEdgeBytes) {
  return read_pages(file, offset, size).bytes;
}

Tail kind_of(ByteView tail) {
  if (tail.empty()) return Tail::kNone;
  return std::ranges::any_of(tail, std::identity{}) ? Tail::kTorn : Tail::kZeros;
}

}  // namespace

std::size_t record_bytes(const Segment& segment) {
  return kMagic.size() + kTagBytes + kFieldBytes + size_after_fields(segment);
}

Bytes encode_commit(std::span<const Segment> segments, Salt salt, std::size_t offset) {
  Bytes bytes;
  for (const Segment& segment : segments) {
    const std::size_t start = bytes.size();
    bytes.resize(start + record_bytes(segment));
    write_record(ByteSpan{bytes}.subspan(start), salt, offset + start, segment, start == 0);
  }
  return bytes;
}

Chunk parse_chunk(ByteView bytes, std::optional<Salt> salt, SegmentId synced) {
  Chunk chunk;
  std::vector<Segment> doubtful;  // Readable, but behind a hole that may be a torn write.
  for (std::size_t offset = 0; offset < bytes.size();) {
    auto record = read_record(bytes, salt, offset);
    if (!record) {
      offset = next_magic(bytes, offset);
      continue;
    }
    const bool behind_hole = offset != chunk.end;
    chunk.offsets.push_back(std::exchange(offset, record->end));
    doubtful.push_back(std::move(record->segment));
    if (behind_hole && !record->opens_commit && doubtful.back().id > synced) continue;
    if (behind_hole) chunk.damage.push_back(chunk.end);
    std::ranges::move(doubtful, std::back_inserter(chunk.segments));
    doubtful.clear();
    chunk.end = offset;
  }
  chunk.offsets.resize(chunk.segments.size());
  chunk.tail = kind_of(bytes.subspan(chunk.end));
  chunk.tail_has_records = !doubtful.empty();
  return chunk;
}

Result<Chunk> read_chunk(const Path& path, SegmentId synced) {
  const Fd file{::open(path.c_str(), O_RDONLY | O_CLOEXEC)};
  if (!file) return fail_errno("cannot open {}", path.string());
  return read_chunk(file, path, synced);
}

Result<Chunk> read_chunk(const Fd& file, const Path& path, SegmentId synced) {
  constexpr std::size_t kMostBytes = 4 * kChunkBytes;
  const auto salt = salt_in_name(path);
  if (!salt) return fail("{}", salt.error());
  const Pages pages = read_pages(file, 0, kMostBytes + 1);
  errno = pages.error;
  if (pages.error != 0) return fail_errno("cannot read {}", path.string());
  if (pages.bytes.size() > kMostBytes) return fail("{} is too large to be what was expected", path.string());
  Chunk chunk = parse_chunk(pages.bytes, *salt, pages.refused_until > 0 ? kAllSynced : synced);
  if (pages.refused_until > chunk.end) chunk.tail = Tail::kUnreadable;
  return chunk;
}

Result<> read_records(const Path& path, std::size_t offset,
                      const std::function<bool(Segment, std::size_t)>& visit) {
  constexpr std::size_t kWindowBytes = 8 * kEdgeBytes;
  const auto salt = salt_in_name(path);
  if (!salt) return fail("{}", salt.error());
  const Fd file{::open(path.c_str(), O_RDONLY | O_CLOEXEC)};
  if (!file) return fail_errno("cannot read {}", path.string());
  for (bool at_end = false; !at_end;) {
    const auto [window, refused_until, error] = read_pages(file, offset, kWindowBytes);
    errno = error;
    if (error != 0) return fail_errno("cannot read {}", path.string());
    at_end = window.size() < kWindowBytes;
    std::size_t at = 0;
    while (at < window.size() - (at_end ? 0 : kEdgeBytes)) {
      auto record = read_record(window, *salt, at, offset);
      if (record && !visit(std::move(record->segment), offset + at)) return {};
      at = record ? record->end
                  : std::min(next_magic(window, at), kWindowBytes - (at_end ? 0 : kMagic.size()));
    }
    offset += at;
  }
  return {};
}

Result<Chunk> read_chunk_edges(const ChunkFile& file) {
  const auto salt = salt_in_name(file.path);
  const Fd fd{::open(file.path.c_str(), O_RDONLY | O_CLOEXEC)};
  auto head = salt ? read_record(read_edge(fd, 0), *salt, 0) : std::nullopt;
  if (!head || file.bytes < 4 * kEdgeBytes) return read_chunk(file.path, file.synced);

  // An open chunk has zeros ahead of its records.
  std::size_t from = file.bytes - kEdgeBytes;
  while (from > 3 * kEdgeBytes && kind_of(read_edge(fd, from)) != Tail::kTorn) from -= kEdgeBytes;
  from -= kEdgeBytes;
  const Bytes tail = read_edge(fd, from, 3 * kEdgeBytes);
  Chunk chunk{.segments = {std::move(head->segment)}, .offsets = {0}};
  std::size_t end = 0;
  for (std::size_t offset = 0; offset < tail.size();) {
    auto record = read_record(tail, *salt, offset, from);
    if (!record && end != 0) break;
    if (record) {
      chunk.segments.push_back(std::move(record->segment));
      chunk.offsets.push_back(from + offset);
      end = record->end;
    }
    offset = record ? end : next_magic(tail, offset);
  }
  if (end == 0 || kind_of(ByteView{tail}.subspan(end)) == Tail::kTorn)
    return read_chunk(file.path, file.synced);
  return chunk;
}

std::optional<ChunkName> parse_chunk_name(const Path& path) {
  const std::optional<Salt> salt = salt_in_name(path).value_or(std::nullopt);
  if (!salt) return std::nullopt;
  return ChunkName{*salt, format_in(path.stem().string())};
}

Path chunk_path(const Path& folder, SegmentId first, Salt salt, int format) {
  return folder / fmt::format("{:015}-{:016x}{}{}", first, static_cast<std::uint64_t>(salt),
                              suffix_of(format), kExtension);
}

SegmentId first_in_chunk(const Path& path) { return Fields{path.stem().string()}.number(); }

bool names_runs(const Path& path) { return format_in(path.stem().string()) >= 4; }

std::optional<EventTime> birth_in_chunk(const Path& path) {
  const auto name = parse_chunk_name(path);
  if (!name) return std::nullopt;
  const Fd file{::open(path.c_str(), O_RDONLY | O_CLOEXEC)};
  const std::size_t size = Reader{read_edge(file, kMagic.size() + kTagBytes, 4)}.u32();
  const std::size_t bytes = std::min(kMagic.size() + kTagBytes + kFieldBytes + size, kEdgeBytes);
  const auto head = read_record(read_edge(file, 0, bytes), name->salt, 0);
  return head ? std::optional{head->segment.born} : std::nullopt;
}

Result<std::vector<Path>> list_chunks(const Path& folder) {
  std::vector<Path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry{folder, error}, end; entry != end; entry.increment(error)) {
    const Path extension = entry->path().extension();
    if (extension == kExtension || extension == kUnsaltedExtension) paths.push_back(entry->path());
  }
  if (error) return fail("cannot read {}: {}", folder.string(), error.message());
  std::ranges::sort(paths);
  return paths;
}

Result<std::vector<ChunkFile>> list_archive(const Path& folder) {
  std::vector<ChunkFile> files;
  for (const Path& each : {folder, copies_in(folder)}) {
    const bool copies = each != folder;
    if (copies && !is_there(each)) break;
    const auto paths = list_chunks(each);
    if (!paths) return fail("{}", paths.error());
    for (const Path& path : *paths) {
      std::error_code pruned;
      const std::uint64_t bytes = std::filesystem::file_size(path, pruned);
      // Copies are not written in the order of their numbers, so a crash may have torn any of them. But each
      // had been synced by its publisher.
      const bool is_open = !copies && path == paths->back();
      files.push_back({path, first_in_chunk(path), pruned ? 0 : bytes, copies || is_open,
                       is_open ? highest_synced(folder) : kAllSynced});
    }
  }
  std::ranges::stable_sort(files, {}, &ChunkFile::first);
  return files;
}

}  // namespace mixcast
