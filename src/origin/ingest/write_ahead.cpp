#include "origin/ingest/write_ahead.h"

#include <fcntl.h>

#include "origin/ingest/stage.h"
#include "platform/os/pipe.h"

namespace mixcast::ingest {
namespace {

constexpr Duration kSyncPeriod = 150ms;
constexpr Duration kFileLength = 1s;
constexpr Duration kTimeToStore = 3s;  // For the origin.
// Only a disk that hangs lets this much gather.
constexpr std::size_t kMostUnwrittenBytes = 64 << 20;

}  // namespace

void WriteAhead::add(ByteView packets) {
  const std::lock_guard lock{mutex_};
  if (unwritten_.size() > kMostUnwrittenBytes) {
    unwritten_.clear();
    has_overflowed_ = true;
  }
  unwritten_.insert(unwritten_.end(), packets.begin(), packets.end());
}

void WriteAhead::run(const std::stop_token& stop) {
  begin_anew();
  for (bool has_failed = false; !stop.stop_requested(); remove_stored()) {
    std::unique_lock lock{mutex_};
    stopped_.wait_for(lock, stop, kSyncPeriod, [] { return false; });
    const Bytes packets = std::exchange(unwritten_, {});
    const bool has_gap = std::exchange(has_overflowed_, false);
    lock.unlock();
    if (has_gap) begin_anew();
    const Result<> written = write(packets);
    if (written) continue;
    begin_anew();
    if (!std::exchange(has_failed, true))
      tell("lost the log of input that waits for the transcoder, which a crash would cost: " +
           written.error());
  }
}

Result<> WriteAhead::write(ByteView packets) {
  Bytes tracks;
  for (const TsPacket packet : ts_packets(packets)) {
    // The log is read under the tables that the origin has stored.
    if (tables_.observe(packet)) {
      begin_anew();
      tracks.clear();
    }
    if (tables_.find(packet.pid()) != nullptr)
      tracks.insert(tracks.end(), packet.bytes().begin(), packet.bytes().end());
  }
  if (tracks.empty()) return {};
  if (files_.empty() || host_now() - files_.back().began > kFileLength) {
    if (auto begun = begin_file(); !begun) return begun;
  }
  files_.back().last_write = host_now();
  if (!write_all(newest_.get(), tracks) || fdatasync(newest_.get()) != 0)
    return fail_errno("cannot write {}", files_.back().path.string());
  return {};
}

Result<> WriteAhead::begin_file() {
  const Path& path =
      files_.emplace_back(File{folder_ / fmt::format("{}.ts", next_number_++), host_now()}).path;
  newest_ = Fd{::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644)};
  if (!newest_ || fsync(Fd{::open(folder_.c_str(), O_RDONLY | O_CLOEXEC)}.get()) != 0)
    return fail_errno("cannot create {}", path.string());
  return {};
}

// The reader needs the last stored picture to find its place, and that may begin in the file before the last.
void WriteAhead::remove_stored() {
  const Instant now = host_now();
  for (File& file : files_)
    file.passed = file.last_write < passed_.load() ? std::min(file.passed, now) : kNever;
  for (; files_.size() > 2 && files_[1].passed < now - kTimeToStore; files_.pop_front())
    ::unlink(files_.front().path.c_str());
}

// A number is skipped, since a power cut may bring removed files back.
void WriteAhead::begin_anew() {
  std::error_code error;
  for (std::filesystem::directory_iterator each{folder_, error}; !error && each != end(each);
       each.increment(error)) {
    if (each->path().extension() == ".ts") ::unlink(each->path().c_str());
  }
  files_.clear();
  newest_ = {};
  ++next_number_;
}

}  // namespace mixcast::ingest
