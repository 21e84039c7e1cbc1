#include "platform/os/rolling_log.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "platform/os/pipe.h"

namespace mixcast {
namespace {

constexpr Duration kPeriod = 125ms;
constexpr std::size_t kPeriodsOfGrace = 3;  // A crash may cost 0.4 s.
constexpr Duration kFileLength = 2s;
constexpr std::size_t kFileBytes = 8 << 20;
constexpr Duration kTimeToStore = 3s;  // For the reader.
// Only a disk that hangs lets this much gather.
constexpr std::size_t kMostUnwrittenBytes = 64 << 20;

Result<> sync_path(const Path& path) {
  if (fdatasync(Fd{::open(path.c_str(), O_RDONLY | O_CLOEXEC)}.get()) == 0) return {};
  return fail_errno("cannot sync {}", path.string());
}

}  // namespace

RollingLog::RollingLog(Path folder, std::size_t inherited, Untaken untaken,
                       std::function<void(const std::string&)> on_failure)
    : folder_(std::move(folder)),
      untaken_(std::move(untaken)),
      on_failure_(std::move(on_failure)),
      stored_to_(inherited),
      added_(inherited) {}

std::uint64_t RollingLog::add(ByteView bytes) {
  const std::lock_guard lock{mutex_};
  if (unwritten_.size() > kMostUnwrittenBytes) unwritten_.clear();
  unwritten_.insert(unwritten_.end(), bytes.begin(), bytes.end());
  added_ += bytes.size();
  if (!bytes.empty()) tail_.clear();
  return added_ - bytes.size();
}

bool RollingLog::has_room() {
  const std::lock_guard lock{mutex_};
  return has_room_ && unwritten_.size() < kMostUnwrittenBytes / 2;
}

Result<Bytes> RollingLog::fetch(std::uint64_t offset, std::size_t size) {
  Bytes bytes;
  for (const std::uint64_t end = offset + size; offset < end;) {
    if (offset - fetched_from_ >= fetched_.size()) {
      std::unique_lock lock{mutex_};
      stored_.wait(lock, [&] { return stored_to_ >= end; });
      const auto after = beginnings_.upper_bound(offset);
      if (after == beginnings_.begin()) return fail("the disk has refused it");
      const auto [from, path] = *std::prev(after);
      lock.unlock();
      auto file = read_log_file(path, {}, true);
      if (!file) return file;
      if (offset - from >= file->size()) return fail("the disk has refused it");
      std::tie(fetched_from_, fetched_) = std::pair{from, std::move(*file)};
    }
    const ByteView rest = ByteView{fetched_}.subspan(offset - fetched_from_);
    const ByteView part = rest.first(std::min<std::size_t>(rest.size(), end - offset));
    bytes.insert(bytes.end(), part.begin(), part.end());
    offset += part.size();
  }
  return bytes;
}

void RollingLog::set_tail(Bytes tail) {
  const std::lock_guard lock{mutex_};
  tail_ = std::move(tail);
}

std::uint64_t RollingLog::place(bool hastens) {
  const std::lock_guard lock{mutex_};
  is_hastened_ = is_hastened_ || hastens;
  stopped_.notify_all();
  return added_;
}

void RollingLog::run(const std::stop_token& stop) {
  std::unique_lock lock{mutex_};
  std::uint64_t logged = added_ - unwritten_.size();
  lock.unlock();
  for (const auto& [number, path] : list_log_files(folder_).value_or(std::map<long, Path>{})) {
    files_.push_back({path, logged});
    next_number_ = number + 1;
  }
  for (const auto& [number, path] : list_log_files(folder_, kShortExtension).value_or(std::map<long, Path>{}))
    std::tie(shortfall_, fell_short_at_) = std::pair{path, host_now()};
  std::array<std::uint64_t, kPeriodsOfGrace> ends{};  // Of the stream, in the last rounds.
  ends.fill(logged);
  std::uint64_t taken = 0;
  Instant began = host_now();
  for (bool is_last = false; !is_last;) {
    lock.lock();
    stopped_.wait_for(lock, stop, began + kPeriod - host_now(),
                      [&] { return std::exchange(is_hastened_, false); });
    is_last = stop.stop_requested();
    began = host_now();
    const Bytes bytes = std::exchange(unwritten_, {});
    const Bytes tail = std::exchange(tail_, {});
    const std::uint64_t end = added_;
    lock.unlock();
    const std::optional<std::size_t> untaken = untaken_();
    taken = std::max(taken, end - std::min<std::uint64_t>(untaken.value_or(SIZE_MAX), end));
    has_gap_ = has_gap_ || ends.back() + bytes.size() != end || pending_.size() > kMostUnwrittenBytes;
    const std::uint64_t due = ends.front();
    std::shift_left(ends.begin(), ends.end(), 1);
    ends.back() = end;
    const Result<> outcome = store(bytes, tail, end, taken < end);
    if (outcome) logged = end;
    note_stored(end, outcome.has_value(), end - taken);
    saved_ = std::max(taken, logged);
    if (!outcome && on_failure_) std::exchange(on_failure_, nullptr)(outcome.error());
    if (!untaken) continue;
    note_shortfall(std::max(taken, logged) < due);
    // A backlog has no other copy, so it waits for room.
    outcome || !shortfall_.empty() || (taken < end && !has_gap_) ? remove_taken(taken) : begin_anew();
  }
}

Result<> RollingLog::store(ByteView bytes, ByteView tail, std::uint64_t end, bool is_awaited) {
  if (has_gap_) {
    pending_.clear();
    return fail("the disk is {} MB behind", kMostUnwrittenBytes >> 20);
  }
  const bool is_retry = !pending_.empty();
  if (!is_retry) pending_from_ = end - bytes.size();
  append_log_block(pending_, bytes);
  Bytes tail_block;
  append_log_block(tail_block, tail);
  return write(end, is_retry)
      .and_then([&] { return tail.empty() ? Result<>{} : replace_tail(tail_block); })
      .and_then([&] { return is_awaited || !tail.empty() ? sync() : Result<>{}; });
}

Result<> RollingLog::write(std::uint64_t end, bool is_retry) {
  if (pending_.empty()) return {};
  const auto is_full = [](const File& file) {
    return host_now() - kFileLength > file.began || log_file_size(file.path) > kFileBytes;
  };
  if (has_tail_ || files_.empty() || (!is_retry && is_full(files_.back()))) {
    if (auto replaced = has_tail_ ? replace_tail(pending_) : Result<>{}; !replaced) return replaced;
    if (std::exchange(has_tail_, false)) pending_.clear();
    files_.push_back({.path = next_path(), .began = host_now()});
    ++next_number_;
    has_new_file_ = true;
    const std::lock_guard lock{mutex_};
    beginnings_[pending_from_] = files_.back().path;
  }
  File& file = files_.back() = {files_.back().path, end, files_.back().began};
  const Fd fd{::open(file.path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644)};
  for (ssize_t count = 0; !pending_.empty(); pending_.erase(pending_.begin(), pending_.begin() + count)) {
    count = fd ? TEMP_FAILURE_RETRY(::write(fd.get(), pending_.data(), pending_.size())) : -1;
    if (count <= 0) return fail_errno("cannot write {}", file.path.string());
  }
  return {};
}

// In one step, so that a crash leaves the one or the other.
Result<> RollingLog::replace_tail(ByteView bytes) {
  const Path draft = folder_ / "draft";
  const Fd fd{::open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644)};
  if (!fd || !write_all(fd.get(), bytes) || fdatasync(fd.get()) != 0 ||
      ::rename(draft.c_str(), next_path().c_str()) != 0)
    return fail_errno("cannot write {}", next_path().string());
  has_tail_ = has_new_file_ = true;
  return {};
}

Path RollingLog::next_path() const { return folder_ / fmt::format("{}.ts", next_number_); }

// All of them, since whoever adopts the log must find in it where the reader had got to.
Result<> RollingLog::sync() {
  for (File& file : files_) {
    if (auto synced = std::exchange(file.is_synced, true) ? Result<>{} : sync_path(file.path); !synced)
      return synced;
  }
  return std::exchange(has_new_file_, false) ? sync_path(folder_) : Result<>{};
}

void RollingLog::note_stored(std::uint64_t end, bool is_written, std::uint64_t backlog) {
  std::error_code error;
  const bool has_room =
      is_written && backlog > 0 && std::filesystem::space(folder_, error).available > backlog && !error;
  const std::lock_guard lock{mutex_};
  has_room_ = has_room;
  if (pending_.empty()) stored_to_ = end;
  while (beginnings_.size() > files_.size()) beginnings_.erase(beginnings_.begin());
  stored_.notify_all();
}

// The marker needs no room, and says nothing once the file has grown.
void RollingLog::note_shortfall(bool lacks_some) {
  if (!lacks_some) {
    if (!shortfall_.empty() && host_now() - kTimeToStore > fell_short_at_)
      ::unlink(std::exchange(shortfall_, {}).c_str());
    return;
  }
  fell_short_at_ = host_now();
  const Path file = has_tail_ || files_.empty() ? next_path() : files_.back().path;
  const Path marker =
      folder_ / fmt::format("{}-{}{}", file.stem().string(),
                            log_file_size(file) + pending_.size() + (has_gap_ ? 1 : 0), kShortExtension);
  if (marker == shortfall_ || !Fd{::open(marker.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644)}) return;
  ::unlink(std::exchange(shortfall_, marker).c_str());
  std::ignore = sync_path(folder_);
}

// One more stays than the reader has taken, in case it was held up before it could store that.
void RollingLog::remove_taken(std::uint64_t taken) {
  const Instant now = host_now();
  for (File& file : files_) file.taken = std::min(file.taken, file.end <= taken ? now : kNever);
  if (!pending_.empty()) return recycle_oldest();
  for (; files_.size() > 2 && files_[1].taken < now - kTimeToStore; files_.pop_front())
    ::unlink(files_.front().path.c_str());
}

// On a full disk, its room goes to the newest. The reader's archive would otherwise take it, and run on for
// seconds beside a log that has nothing.
void RollingLog::recycle_oldest() {
  struct stat oldest {};
  if (files_.size() <= 2 || files_[1].taken == kNever) return;
  ::stat(files_.front().path.c_str(), &oldest);
  ::unlink(files_.front().path.c_str());
  files_.pop_front();
  const Fd newest{::open(files_.back().path.c_str(), O_WRONLY | O_CLOEXEC)};
  ::fallocate(newest.get(), FALLOC_FL_KEEP_SIZE, ::lseek(newest.get(), 0, SEEK_END),
              oldest.st_blocks * S_BLKSIZE);
}

// A number is skipped, since a power cut may bring removed files back.
void RollingLog::begin_anew() {
  for (const File& file : std::exchange(files_, {})) ::unlink(file.path.c_str());
  pending_.clear();
  has_gap_ = false;
  if (std::exchange(has_tail_, false)) ::unlink(next_path().c_str());
  ++next_number_;
}

}  // namespace mixcast
