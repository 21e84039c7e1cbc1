#include "platform/os/rolling_log.h"

#include <fcntl.h>

#include <map>

#include "platform/os/pipe.h"

namespace mixcast {
namespace {

constexpr Duration kPeriod = 125ms;
constexpr std::size_t kPeriodsOfGrace = 3;  // A crash may cost 0.4 s.
constexpr std::string_view kShort = ".short";
constexpr Duration kFileLength = 2s;
constexpr Duration kTimeToStore = 3s;  // For the reader.
// Only a disk that hangs lets this much gather.
constexpr std::size_t kMostUnwrittenBytes = 64 << 20;

Result<std::map<long, Path>> list_files(const Path& folder, std::string_view extension = ".ts") {
  std::map<long, Path> files;
  std::error_code error;
  for (std::filesystem::directory_iterator each{folder, error}; !error && each != end(each);
       each.increment(error)) {
    if (each->path().extension() == extension)
      files[std::strtol(each->path().stem().c_str(), nullptr, 10)] = each->path();
  }
  if (error) return fail("cannot list {}: {}", folder.string(), error.message());
  return files;
}

std::uintmax_t size_of(const Path& file) {
  std::error_code missing;
  const std::uintmax_t size = std::filesystem::file_size(file, missing);
  return missing ? 0 : size;
}

Result<> sync_path(const Path& path) {
  if (fdatasync(Fd{::open(path.c_str(), O_RDONLY | O_CLOEXEC)}.get()) == 0) return {};
  return fail_errno("cannot sync {}", path.string());
}

}  // namespace

Result<Bytes> RollingLog::read(const Path& folder, std::size_t record_bytes) {
  const auto files = list_files(folder);
  if (!files) return fail("{}", files.error());
  Bytes log;
  for (const auto& [number, path] : *files) {
    if (!files->contains(number - 1)) log.clear();
    auto bytes = read_file(path, SIZE_MAX);
    if (!bytes) return bytes;
    bytes->resize(bytes->size() / record_bytes * record_bytes);
    log.insert(log.end(), bytes->begin(), bytes->end());
  }
  return log;
}

bool RollingLog::is_short(const Path& folder) {
  return std::ranges::any_of(list_files(folder, kShort).value_or(std::map<long, Path>{}),
                             [&](const auto& marker) {
                               const std::string name = marker.second.filename();
                               return size_of(folder / fmt::format("{}.ts", marker.first)) <
                                      std::strtoull(&name[name.find('-') + 1], nullptr, 10);
                             });
}

RollingLog::RollingLog(Path folder, std::size_t inherited, Untaken untaken,
                       std::function<void(const std::string&)> on_failure)
    : folder_(std::move(folder)),
      untaken_(std::move(untaken)),
      on_failure_(std::move(on_failure)),
      added_(inherited) {}

void RollingLog::add(ByteView bytes) {
  const std::lock_guard lock{mutex_};
  if (unwritten_.size() > kMostUnwrittenBytes) unwritten_.clear();
  unwritten_.insert(unwritten_.end(), bytes.begin(), bytes.end());
  added_ += bytes.size();
  if (!bytes.empty()) tail_.clear();
}

void RollingLog::set_tail(Bytes tail) {
  const std::lock_guard lock{mutex_};
  tail_ = std::move(tail);
}

void RollingLog::run(const std::stop_token& stop) {
  std::unique_lock lock{mutex_};
  std::uint64_t logged = added_ - unwritten_.size();
  lock.unlock();
  for (const auto& [number, path] : list_files(folder_).value_or(std::map<long, Path>{})) {
    files_.push_back({path, logged});
    next_number_ = number + 1;
  }
  for (const auto& [number, path] : list_files(folder_, kShort).value_or(std::map<long, Path>{}))
    std::tie(shortfall_, fell_short_at_) = std::pair{path, host_now()};
  std::array<std::uint64_t, kPeriodsOfGrace> ends{};  // Of the stream, in the last rounds.
  ends.fill(logged);
  std::uint64_t taken = 0;
  Instant began = host_now();
  for (bool is_last = false; !is_last;) {
    lock.lock();
    stopped_.wait_for(lock, stop, began + kPeriod - host_now(), [] { return false; });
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
  pending_.insert(pending_.end(), bytes.begin(), bytes.end());
  return write(end, is_retry)
      .and_then([&] { return tail.empty() ? Result<>{} : replace_tail(tail); })
      .and_then([&] { return is_awaited || !tail.empty() ? sync() : Result<>{}; });
}

Result<> RollingLog::write(std::uint64_t end, bool is_retry) {
  if (pending_.empty()) return {};
  if (has_tail_ || files_.empty() || (!is_retry && host_now() - kFileLength > files_.back().began)) {
    if (auto replaced = has_tail_ ? replace_tail(pending_) : Result<>{}; !replaced) return replaced;
    if (std::exchange(has_tail_, false)) pending_.clear();
    files_.push_back({.path = next_path(), .began = host_now()});
    ++next_number_;
    has_new_file_ = true;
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

// The marker needs no room, and says nothing once the file has grown.
void RollingLog::note_shortfall(bool lacks_some) {
  if (!lacks_some) {
    if (!shortfall_.empty() && host_now() - kTimeToStore > fell_short_at_)
      ::unlink(std::exchange(shortfall_, {}).c_str());
    return;
  }
  fell_short_at_ = host_now();
  const Path file = has_tail_ || files_.empty() ? next_path() : files_.back().path;
  const Path marker = folder_ / fmt::format("{}-{}{}", file.stem().string(),
                                            size_of(file) + pending_.size() + (has_gap_ ? 1 : 0), kShort);
  if (marker == shortfall_ || !Fd{::open(marker.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644)}) return;
  ::unlink(std::exchange(shortfall_, marker).c_str());
  std::ignore = sync_path(folder_);
}

// One more stays than the reader has taken, in case it was held up before it could store that.
void RollingLog::remove_taken(std::uint64_t taken) {
  const Instant now = host_now();
  for (File& file : files_) file.taken = std::min(file.taken, file.end <= taken ? now : kNever);
  for (; files_.size() > 2 && files_[1].taken < now - kTimeToStore; files_.pop_front())
    ::unlink(files_.front().path.c_str());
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
