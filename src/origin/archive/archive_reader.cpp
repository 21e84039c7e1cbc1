#include "origin/archive/archive_reader.h"

#include <map>

#include "origin/archive/archive_chunk.h"
#include "origin/archive/disk.h"
#include "origin/archive/notes.h"

namespace mixcast {
namespace {

// A reader that an origin overtakes sees zeros with records behind them. Real damage is there a second time.
Result<Chunk> read_live_chunk(const ChunkFile& file) {
  Result<Chunk> chunk = read_chunk(file.path, file.synced);
  if (!chunk) chunk = read_chunk(file.path, file.synced);  // A disk's errors may pass.
  for (std::vector<std::size_t> seen; chunk && !chunk->damage.empty() && chunk->damage != seen;) {
    seen = chunk->damage;
    chunk = read_chunk(file.path, file.synced);
  }
  return chunk;
}

// A chunk's numbers are consecutive. Of a damaged end, only the first is known.
Numbers lost_from(const ChunkFile& file, const Chunk& chunk) {
  const bool bad_end = chunk.tail == Tail::kUnreadable || (!file.may_be_torn && chunk.tail != Tail::kNone);
  if (chunk.damage.empty() && !bad_end) return {};
  const SegmentId last = chunk.segments.empty() ? file.first - 1 : chunk.segments.back().id;
  Numbers lost{from_to(file.first, last + bad_end)};
  for (const Segment& segment : chunk.segments) lost.erase(segment.id);
  return lost;
}

std::span<const ChunkFile> chunks_with(std::span<const ChunkFile> files, SegmentRange range) {
  auto begin = std::ranges::upper_bound(files, range.first, {}, &ChunkFile::first);
  const auto end = std::ranges::upper_bound(files, range.last, {}, &ChunkFile::first);
  for (std::uint64_t passed = 0; begin != files.begin() && passed < kEnclosedBytes;)
    passed += (--begin)->bytes;
  return {begin, std::max(begin, end)};
}

// Merges chunks that come in the order of their first numbers.
class Merger {
 public:
  Merger(const SegmentVisitor& visit, SegmentRange range) : visit_(visit), range_(range) {}

  void add(const ChunkFile& file) {
    auto chunk = read_live_chunk(file);
    if (!chunk) {
      const bool pruned = seen_.empty() && !is_there(file.path);
      if (!pruned) unreadable_ = fail("{}", chunk.error());
      return;
    }
    if (Numbers lost = lost_from(file, *chunk) & from_to(range_.first, range_.last); !lost.empty())
      damaged_.emplace_back(file.path, std::move(lost));
    const bool may_be_zeros = chunk->tail == Tail::kZeros || chunk->tail == Tail::kUnreadable;
    if (may_be_zeros && !chunk->segments.empty()) zeroed_.add(chunk->segments.back().id + 1);
    for (Segment& segment : chunk->segments) {
      if (segment.previous + 1 < segment.id) skipped_.add(segment.previous + 1);
      if (!range_.contains(segment.id) || contains(seen_, segment.id)) continue;
      seen_.add(segment.id);
      waiting_.emplace(segment.id, std::move(segment));
    }
  }

  Result<> visit_before(SegmentId end) {
    for (; !waiting_.empty() && waiting_.begin()->first < end; waiting_.erase(waiting_.begin())) {
      if (auto visited = visit_(waiting_.begin()->second); !visited) return visited;
    }
    return {};
  }

  [[nodiscard]] Result<> check_intact() const {
    for (const auto& [path, lost] : damaged_) {
      if (const Numbers missing = lost - seen_ - (zeroed_ & skipped_); !missing.empty())
        return fail("{} is damaged: segment {} is missing there", path.string(), first(missing));
    }
    return unreadable_;
  }
  [[nodiscard]] Result<> check_readable() const { return unreadable_; }

 private:
  const SegmentVisitor& visit_;
  SegmentRange range_;
  Numbers seen_;
  // A backup of an open chunk ends in zeros. They hide no segment if the chain goes on from the one before.
  Numbers zeroed_;
  Numbers skipped_;
  std::map<SegmentId, Segment> waiting_;
  std::vector<std::pair<Path, Numbers>> damaged_;
  Result<> unreadable_;
};

Result<> merge(const Path& folder, SegmentRange range, Merger& merger) {
  const auto files = list_archive(folder);
  if (!files) return fail("{}", files.error());
  for (const ChunkFile& file : chunks_with(*files, range)) {
    if (auto visited = merger.visit_before(file.first); !visited) return visited;
    merger.add(file);
  }
  return merger.visit_before(SegmentRange{}.last);
}

}  // namespace

Result<> read_archive(const Path& folder, const SegmentVisitor& visit, SegmentRange range) {
  Merger merger{visit, range};
  return merge(folder, range, merger).and_then([&] { return merger.check_intact(); });
}

Result<> read_intact(const Path& folder, const SegmentVisitor& visit, SegmentRange range) {
  Merger merger{visit, range};
  return merge(folder, range, merger).and_then([&] { return merger.check_readable(); });
}

}  // namespace mixcast
