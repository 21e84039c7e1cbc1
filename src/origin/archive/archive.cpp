#include "origin/archive/archive.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <thread>

#include "origin/archive/archive_reader.h"
#include "origin/archive/catalog.h"
#include "origin/archive/evidence.h"
#include "origin/archive/freed_room.h"
#include "origin/archive/hot_copy.h"
#include "origin/archive/kept/files.h"
#include "origin/archive/old_formats.h"

namespace mixcast {
namespace {

constexpr std::size_t kZerosAhead = 512 << 10;

Result<Fd> lock_folder(const Path& folder) {
  Fd lock{::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
  if (!lock || ::access(folder.c_str(), W_OK) != 0) return fail_errno("cannot use {}", folder.string());
  // An origin that has just been killed needs a moment to let go.
  for (const Instant deadline = host_now() + 500ms; flock(lock.get(), LOCK_EX | LOCK_NB) != 0;) {
    if (errno != EWOULDBLOCK) return fail_errno("cannot lock {}", folder.string());
    if (host_now() > deadline) return fail("another origin is using {}", folder.string());
    std::this_thread::sleep_for(10ms);
  }
  return lock;
}

// A chunk that is still open stops being the newest when the other writer goes on.
bool was_unlinked(const Fd& chunk) {
  struct stat status {};
  return fstat(chunk.get(), &status) == 0 && status.st_nlink == 0;
}

}  // namespace

Result<Archive> Archive::open(const Path& folder, Disk& disk, Retention retention, SegmentId witnessed) {
  return open_in(folder, folder, disk, retention, witnessed).and_then([&](Archive archive) {
    raise_marks(folder, disk);
    // A server with partners writes nothing while its disk is full, so it cannot wait for the next chunk.
    if (retention.keep_bytes) {
      count_old_events(folder)
          .and_then([&] { return prune_archive(folder, *retention.keep_bytes, Zeros::kLeaveOut); })
          .or_else(warn);
    }
    compact_index(folder);
    return read_high_water(folder).map([&](const HighWater& water) {
      archive.high_water_ = water;
      return std::move(archive);
    });
  });
}

Result<Archive> Archive::open_copies(const Path& folder, Disk& disk, Retention retention) {
  return open_in(folder, copies_in(folder), disk, retention, kAllSynced);
}

Result<Archive> Archive::open_in(const Path& root, const Path& folder, Disk& disk, Retention retention,
                                 SegmentId witnessed) {
  if (!create_folders(folder, disk)) return fail_errno("cannot create {}", folder.string());
  return lock_folder(folder).and_then([&](Fd lock) {
    const auto restore = [&] { return notice_restore(folder, disk); };
    return (folder == root ? note_hot_copy(folder).and_then(restore) : Result<>{}).and_then([&] {
      Archive archive{root, folder, std::move(lock), disk, retention};
      if (folder == root) archive.newest_.note_use(Newest::Use::kRunning);
      return archive.recover(std::max(witnessed, highest_synced(folder))).map([&] {
        return std::move(archive);
      });
    });
  });
}

Archive::~Archive() {
  close_chunk();
  if (lock_ && folder_ == root_) newest_.note_use(Newest::Use::kStopped);
}

Result<> Archive::commit(std::span<const Segment> segments) {
  const SegmentId first = segments.front().id;
  if (first <= last_segment_)
    return fail("segment {} is not newer than those in {}", first, folder_.string());
  note_long_break(segments.front());
  const RunId& run = segments.front().run;
  if ((end_ >= full_at_ || run != summary_.head.run || was_unlinked(chunk_)) && !open_chunk(first)) {
    return fail_errno("cannot create a file in {}", folder_.string());
  }
  const Bytes records = encode_commit(segments, salt_, end_);
  if (!with_room([&] { return write(records); }) || !disk_.sync(chunk_)) {
    auto failure = fail_errno("cannot store segment {} in {}", first, folder_.string());
    // Or the next run would read back, from memory, records that the disk may never have got.
    cut_tail();
    return failure;
  }
  FreedRoom::of(root_).note_stored(records.size());
  for (const Segment& segment : segments)
    summary_.add(segment, std::exchange(end_, end_ + record_bytes(segment)));
  if (run.event.ordinal != 0 && run.first == first)
    write_run_note(root_, {run, segments.front().born}).or_else(warn);
  last_segment_ = segments.back().id;
  newest_.advance(last_segment_);
  for (const Segment& segment : segments) high_water_.add(segment);
  return {};
}

// A sync of blocks that the file already has spares the file system's journal, and so most of a slow disk's
// time. The zeros stop where the chunk is full, so that none is left in it.
bool Archive::write(const Bytes& records) {
  const std::size_t end = end_ + records.size();
  if (end > zeros_end_ && end < full_at_) {
    zeros_end_ = std::min(end + kZerosAhead, full_at_);
    Bytes padded = records;
    padded.resize(zeros_end_ - end_);
    // A disk that has no room for the zeros may still have room for the records.
    if (disk_.write(chunk_, end_, padded)) return true;
  }
  return disk_.write(chunk_, end_, records);
}

// Another program may take the room that make_room() had left.
bool Archive::with_room(const std::function<bool()>& attempt) {
  Instant give_way_at = kLongAgo;
  for (int removed = 0; !attempt(); std::this_thread::sleep_for(10ms)) {
    const int cause = errno;
    if (cause != ENOSPC && cause != EDQUOT) return false;
    if (host_now() < give_way_at) continue;
    const bool gave_way =
        ++removed <= FreedRoom::kMostChunks && retention_.give_way_to_input(root_, full_at_, disk_);
    errno = cause;
    if (!gave_way) return false;
    give_way_at = host_now() + FreedRoom::kWait;
  }
  if (give_way_at != kLongAgo) FreedRoom::of(root_).note_shown();
  return true;
}

// So that the events keep their numbers when one that nobody ended is pruned.
void Archive::note_long_break(const Segment& next) const {
  std::optional<EventTime> before = high_water_.time;
  EventId event = high_water_.event;
  if (next.previous == 0 || (before && next.born - *before <= kLongestBreak)) return;
  // The other writer has that one.
  if (next.previous != high_water_.number) {
    before.reset();
    const auto take = [&](const Segment& segment) {
      before = segment.born;
      event = segment.run.event;
      return Result<>{};
    };
    std::ignore = read_archive(root_, take, {next.previous, next.previous});
  }
  if (!before || next.born - *before <= kLongestBreak || (outlasts_breaks(event) && event == next.run.event))
    return;
  // A server that has missed most of an event may name a segment from its middle.
  const auto notes = read_notes(root_).or_else(warn);
  if (!notes) return;
  const auto end = notes->ends.lower_bound(next.previous);
  if (end != notes->ends.end() && next.previous < *end && *end < next.id) return;
  if (was_silent(root_, *before, next.born).or_else(warn).value_or(false))
    write_note(root_, NoteKind::kBreak, next.previous).or_else(warn);
}

Result<> Archive::note_stop() {
  return chunk_ && last_segment_ > 0 ? write_note(root_, NoteKind::kStop, last_segment_) : Result<>{};
}

void Archive::end_chunk() {
  close_chunk();
  if (chunk_)
    std::ignore = disk_.sync(chunk_);  // Or zeros that come back after a power cut would pass for damage.
  full_at_ = 0;
  last_segment_ = -1;
}

void Archive::cut_tail() {
  if (chunk_) std::ignore = ftruncate(chunk_.get(), static_cast<off_t>(end_));
}

void Archive::close_chunk() {
  cut_tail();
  summary_.file.bytes = end_;
  if (chunk_) add_to_index(root_, std::exchange(summary_, {}));
}

// Only the newest chunk can be torn, since each run begins a new one after this.
Result<> Archive::recover(SegmentId synced) {
  auto paths = list_chunks(folder_);
  if (!paths) return fail("{}", paths.error());
  for (; !paths->empty() && last_segment_ < 0; paths->pop_back()) {
    if (auto recovered = recover_chunk(paths->back(), synced); !recovered) return recovered;
  }
  newest_.advance(last_segment_);
  // The next commit overwrites what may be the only sign of a lost end.
  const SegmentId newest = newest_.number();
  const auto notes = read_notes(root_);
  if (!notes) return fail("{}", notes.error());
  if (newest <= last_segment_ || notes->is_pruned(newest)) return {};
  return write_note(root_, NoteKind::kReached, newest);
}

Result<> Archive::recover_chunk(const Path& path, SegmentId synced) {
  const auto chunk = read_chunk(path, synced);
  if (!chunk) return fail("{}", chunk.error());
  if (!chunk->segments.empty()) last_segment_ = chunk->segments.back().id;
  for (const std::size_t offset : chunk->damage) {
    warn(fmt::format("{} is damaged at byte {}; it is left as it is", path.string(), offset));
  }
  if (chunk->tail == Tail::kUnreadable) {
    warn(fmt::format("{} cannot be read from byte {} on; it is left as it is", path.string(), chunk->end));
    return disk_.sync(Fd{::open(path.c_str(), O_WRONLY | O_CLOEXEC)})
               ? Result<>{}
               : fail_errno("cannot repair {}", path.string());
  }
  if (chunk->tail == Tail::kTorn) {
    const bool kept = set_aside(path, chunk->end);
    if (!kept && chunk->tail_has_records) return fail_errno("cannot set the end of {} aside", path.string());
    warn(fmt::format("{} is torn or damaged from byte {} on; that is {}", path.string(), chunk->end,
                     kept ? "set aside in a file whose name ends in .torn" : "cut off"));
  }

  // The last run may have died between a write and its sync.
  const Fd file{::open(path.c_str(), O_WRONLY | O_CLOEXEC)};
  if (!file || ftruncate(file.get(), static_cast<off_t>(chunk->end)) != 0 || !disk_.sync(file)) {
    return fail_errno("cannot repair {}", path.string());
  }
  if (chunk->end == 0) ::unlink(path.c_str());
  return {};
}

bool Archive::set_aside(const Path& path, std::size_t offset) {
  Bytes tail(std::max(size_of(path), offset) - offset);
  const Fd chunk{::open(path.c_str(), O_RDONLY | O_CLOEXEC)};
  if (::pread(chunk.get(), tail.data(), tail.size(), static_cast<off_t>(offset)) != std::ssize(tail) ||
      tail.empty())
    return false;
  const Path aside = fmt::format("{}.{}.torn", path.string(), offset);
  const Fd file{::open(aside.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644)};
  return file && with_room([&] { return disk_.write(file, 0, tail); }) && disk_.sync(file) &&
         disk_.sync_entry(aside);
}

bool Archive::open_chunk(SegmentId first) {
  close_chunk();
  full_at_ = retention_.make_room(root_, disk_);
  end_ = zeros_end_ = 0;
  salt_ = Salt{Reader{fresh_seed()}.u64()};
  const Path path = chunk_path(folder_, first, salt_);
  summary_.file.path = path;
  const auto create = [&] {
    chunk_ = Fd{::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644)};
    return static_cast<bool>(chunk_);
  };
  return with_room(create) && disk_.sync_entry(path);
}

}  // namespace mixcast
