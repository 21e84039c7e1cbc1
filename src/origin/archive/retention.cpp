#include "origin/archive/retention.h"

#include <fcntl.h>

#include "origin/archive/freed_room.h"
#include "origin/archive/kept/allowance.h"
#include "origin/archive/old_formats.h"

namespace mixcast {
namespace {

// Three chunks are a surplus of up to one part each: the oldest that is needed, and the two that are open.
constexpr std::uint64_t kParts = 48;
constexpr std::uint64_t kSmallestChunk = 32 << 10;
// Left free, for the next chunk and for the machine's other programs.
constexpr std::uint64_t kChunksInReserve = 4;
// With less free, an export may not hold what is pruned. It covers the open files of all writers.
constexpr std::uint64_t kRoomToHold = 8 * kChunkBytes;

using Files = std::span<const ChunkFile>;

std::vector<Segment> segments_in(const ChunkFile& file) {
  return read_chunk(file.path, kAllSynced).value_or(Chunk{}).segments;
}

// The numbers alone do not show it: an earlier term's catch up with the next one's within a day.
bool is_other_term(const ChunkFile& file, const ChunkFile& next) {
  const auto ours = birth_in_chunk(file.path), theirs = birth_in_chunk(next.path);
  return is_new_term(file.first, next.first) ||
         (ours && theirs && is_new_term(file.first + (*theirs - *ours) / 1ms, next.first));
}

// Hands out an archive's chunks, oldest first. That is by their numbers, but for a server that has missed a
// term and runs without its partners: it numbers its show below an earlier one.
class ByAge {
 public:
  explicit ByAge(Files files) : left_(files.size()) {
    while (!files.empty()) {
      const auto before_jump = std::ranges::adjacent_find(files, is_other_term);
      runs_.push_back({files.begin(), before_jump == files.end() ? files.end() : before_jump + 1});
      files = files.subspan(runs_.back().size());
    }
  }

  // Never the newest.
  const ChunkFile* next() {
    if (left_ < 2) return nullptr;
    --left_;
    auto oldest = runs_.begin();
    for (auto run = oldest + 1; run != runs_.end(); ++run) {
      if (is_wholly_older(run->front(), oldest->front())) oldest = run;
    }
    const ChunkFile* file = oldest->data();
    if ((*oldest = oldest->subspan(1)).empty()) runs_.erase(oldest);
    return file;
  }

 private:
  static bool is_wholly_older(const ChunkFile& one, const ChunkFile& other) {
    // One from a clock that ran ahead must not outlive all others.
    const auto ours = birth_in_chunk(one.path), theirs = birth_in_chunk(other.path);
    if (!ours || !theirs || *ours >= *theirs || *theirs > wall_clock() + 1h) return false;
    const std::vector<Segment> earlier = segments_in(one), later = segments_in(other);
    return !earlier.empty() && !later.empty() && earlier.back().born < later.front().born;
  }

  std::size_t left_;
  std::vector<Files> runs_;
};

// What counts as pruned with a chunk: all that was published before the next one, be it here or not. Where
// the numbers jump, those that the earlier term could use only later are left for a show that is yet to come.
SegmentId floor_over(const ChunkFile& file, const ChunkFile& next) {
  SegmentId floor = next.first - 1;
  const bool jumps = is_other_term(file, next);
  const bool may_enclose_next = 4 * next.bytes < 3 * file.bytes;
  const std::vector<Segment> ours = jumps || may_enclose_next ? segments_in(file) : std::vector<Segment>{};
  if (ours.empty()) return floor;
  if (const auto theirs = jumps ? segments_in(next) : std::vector<Segment>{}; !theirs.empty()) {
    const Segment& after = theirs.front();
    const SegmentId by_then = ours.back().id + (after.born - ours.back().born) / 1ms;
    floor = std::min(floor, std::max({by_then, after.previous, after.known.number}));
  }
  return std::max(floor, ours.back().id);
}

// With the lowest chunk goes whatever is missing before it.
SegmentId floor_under(const ChunkFile& lowest, const Numbers& pruned) {
  const Numbers below = pruned - from_to(lowest.first, INT64_MAX - 1);
  if (below.empty()) return 0;
  if (last(below) + 1 == lowest.first) return last(below);
  const std::vector<Segment> segments = segments_in(lowest);
  return !segments.empty() && contains(pruned, segments.front().previous) ? lowest.first : last(below);
}

// The writer of the own segments, that of the copies and `archive prune` may all be at it.
Result<> remove_chunks(const Path& folder, Files all, std::set<const ChunkFile*> doomed, bool frees_room) {
  const auto notes = doomed.empty() ? Notes{} : read_notes(folder);
  if (!notes) return fail("{}", notes.error());
  const Numbers& before = notes->pruned;
  Numbers pruned = before;
  std::set<const ChunkFile*> enclosed;
  for (const ChunkFile* lowest = all.data(); const ChunkFile* file : doomed) {
    const bool is_lowest = file == lowest;
    const SegmentId floor = floor_over(*file, file[1]);
    pruned.add(from_to(is_lowest ? floor_under(*file, pruned) : file->first, floor));
    lowest += is_lowest;
    // The copies of its rotten records go too, or an export would begin with those.
    for (const ChunkFile* next = file + 1; next != &all.back() && next->first <= floor; ++next) {
      if (const auto copies = segments_in(*next); !copies.empty() && copies.back().id <= floor)
        enclosed.insert(next);
    }
  }
  doomed.merge(enclosed);
  const auto note = [&] {
    Result<> noted;
    for (const auto& each : pruned) {
      if (noted && !contains(before, each))
        noted = write_note(folder, {NoteKind::kFloor, last(each), 0, first(each)});
    }
    return noted;
  };
  // First, so that no reader takes the loss for a hole. But a full disk may take it only afterwards.
  const Result<> noted = note();
  for (const ChunkFile* file : doomed) {
    std::error_code error;
    free_room_of({&file->path, frees_room ? 1U : 0U}, [&] { std::filesystem::remove(file->path, error); });
    if (error) return fail("cannot remove {}: {}", file->path.string(), error.message());
  }
  return noted ? noted : note();
}

// Both return how many bytes have gone.
std::uint64_t remove_oldest(const Path& folder, Files files, std::uint64_t bytes) {
  std::uint64_t freed = 0;
  std::set<const ChunkFile*> doomed;
  for (ByAge order{files}; freed < bytes;) {
    const ChunkFile* file = order.next();
    if (file == nullptr) break;
    freed += give_up_kept_before(folder, *file, bytes - freed);
    if (freed >= bytes || file == &files.back()) continue;
    doomed.insert(file);
    freed += file->bytes;
  }
  remove_chunks(folder, files, doomed, true).or_else(warn);
  for (const ChunkFile* file : doomed) freed -= is_there(file->path) ? file->bytes : 0;
  return freed;
}

std::uint64_t remove_oldest_or_kept(const Path& folder, Files files, std::uint64_t bytes) {
  const std::uint64_t freed = remove_oldest(folder, files, bytes);
  return freed > 0 ? freed : give_up_oldest_kept(folder, bytes);
}

bool ask_for_room(const Path& folder, std::uint64_t bytes, Disk& disk, decltype(remove_oldest)& remove) {
  const auto files = list_archive(folder);
  if (!files) return false;
  bytes = std::max<std::uint64_t>(bytes, 1);
  FreedRoom& freed = FreedRoom::of(folder);
  std::uint64_t largest = kSmallestChunk;
  for (const ChunkFile& file : *files) largest = std::max(largest, file.bytes);
  freed.note_free(disk.free_bytes(folder));
  const bool comes = freed.ask(host_now(), bytes, largest, [&] { return remove(folder, *files, bytes); });
  freed.note_free(disk.free_bytes(folder));
  return comes;
}

}  // namespace

std::size_t Retention::make_room(const Path& folder, Disk& disk) const {
  std::uint64_t allowance = keep_bytes.value_or(UINT64_MAX);
  const std::uint64_t free = oldest_gives_way ? disk.free_bytes(folder).value_or(UINT64_MAX) : UINT64_MAX;
  if (free < allowance) allowance = std::min(allowance, free + archive_bytes(folder));
  const std::size_t size = std::clamp<std::uint64_t>(allowance / kParts, kSmallestChunk, kChunkBytes);
  // The other writer's open chunk may be all zeros.
  if (keep_bytes) prune_archive(folder, *keep_bytes + size).or_else(warn);
  // The room of what is removed may show only later, so this counts bytes, and takes at most twice what
  // comes.
  if (const std::uint64_t reserve = kChunksInReserve * size; free < reserve)
    std::ignore = give_way(folder, std::min<std::uint64_t>(reserve - free, 2 * size), disk);
  return size;
}

bool Retention::give_way(const Path& folder, std::uint64_t bytes, Disk& disk) const {
  return oldest_gives_way && ask_for_room(folder, bytes, disk, remove_oldest);
}

bool Retention::give_way_to_input(const Path& folder, std::uint64_t bytes, Disk& disk) const {
  return oldest_gives_way && ask_for_room(folder, bytes, disk, remove_oldest_or_kept);
}

namespace {

// What cannot be read counts as zeros, so that more stays.
std::uint64_t bytes_before_zeros(const ChunkFile& file) {
  const Fd chunk{::open(file.path.c_str(), O_RDONLY | O_CLOEXEC)};
  for (std::uint64_t end = file.bytes; end > 0;) {
    Bytes page(std::min<std::uint64_t>(end, 4096));
    end -= page.size();
    std::ignore = ::pread(chunk.get(), page.data(), page.size(), static_cast<off_t>(end));
    while (!page.empty() && page.back() == 0) page.pop_back();
    if (!page.empty()) return end + page.size();
  }
  return 0;
}

Result<std::vector<ChunkFile>> list_without_zeros(const Path& folder) {
  return list_archive(folder).map([](std::vector<ChunkFile> files) {
    for (ChunkFile& file : files) {
      if (file.may_be_torn) file.bytes = bytes_before_zeros(file);
    }
    return files;
  });
}

std::uint64_t kept_after(const ChunkFile& file, const OnlyKept& kept) {
  if (kept.bytes_after(EventTime::min()) == 0) return 0;
  const auto edges = read_chunk_edges(file);
  return edges && !edges->segments.empty() ? kept.bytes_after(edges->segments.back().born) : 0;
}

// Kept input that is older than this lies before something that goes, and before all that stays.
Held::Edge earliest_of(Files files, const std::set<const ChunkFile*>& doomed, const ChunkFile& latest) {
  Held::Edge edge{.id = latest.first, .born = birth_in_chunk(latest.path).value_or(EventTime::min())};
  for (const ChunkFile& file : files) {
    if (doomed.contains(&file) || file.bytes == 0) continue;
    edge.id = std::min(edge.id, file.first);
    edge.born = std::min(edge.born, birth_in_chunk(file.path).value_or(EventTime::min()));
  }
  return edge;
}

}  // namespace

Result<> prune_archive(const Path& folder, std::uint64_t keep_bytes, Zeros zeros) {
  Disk disk;
  return prune_archive(folder, keep_bytes, zeros, disk);
}

Result<> prune_archive(const Path& folder, std::uint64_t keep_bytes, Zeros zeros, Disk& disk) {
  const auto files = zeros == Zeros::kCount ? list_archive(folder) : list_without_zeros(folder);
  if (!files) return fail("{}", files.error());
  std::uint64_t left = 0;
  for (const ChunkFile& file : *files) left += file.bytes;
  std::set<const ChunkFile*> doomed;
  const ChunkFile* latest = nullptr;
  const OnlyKept kept{folder};
  for (ByAge order{*files}; const ChunkFile* file = order.next();) {
    left -= file->bytes;
    const std::uint64_t least = std::max<std::uint64_t>(keep_bytes, 1);
    if (left < least && left + kept_after(*file, kept) < least) break;
    if (file != &files->back()) doomed.insert(latest = file);
  }
  if (latest == nullptr) return {};
  const bool is_short = disk.free_bytes(folder).value_or(kRoomToHold) < kRoomToHold;
  prune_kept_before(folder, earliest_of(*files, doomed, *latest), is_short);
  return remove_chunks(folder, *files, doomed, is_short);
}

std::uint64_t archive_bytes(const Path& folder) {
  std::uint64_t sum = 0;
  for (const ChunkFile& file : list_archive(folder).value_or(std::vector<ChunkFile>{})) sum += file.bytes;
  return sum;
}

}  // namespace mixcast
