#include "origin/ingest/spool.h"

#include "platform/os/backlog.h"

namespace mixcast::ingest {
namespace {

constexpr std::size_t kMaxWaitingBytes = 128 << 20;
static_assert(2 * kMaxWaitingBytes < kMostBacklogBytes);  // As much again is being written.

}  // namespace

Spool::~Spool() {
  const std::lock_guard lock{mutex_};
  closed_ = true;
  changed_.notify_all();
}

void Spool::write(ByteView bytes) {
  std::unique_lock lock{mutex_};
  if (waiting_.size() >= kMaxWaitingBytes)
    tell("lost the room for more input: the origin has not read for minutes");
  changed_.wait(lock, [&] { return waiting_.size() < kMaxWaitingBytes; });
  waiting_.insert(waiting_.end(), bytes.begin(), bytes.end());
  turn_.expect_more(true);
  changed_.notify_all();
}

void Spool::run() {
  constexpr std::size_t kSlice = 64 << 10;
  for (;;) {
    std::unique_lock lock{mutex_};
    turn_.expect_more(!waiting_.empty());
    changed_.wait(lock, [&] { return closed_ || !waiting_.empty(); });
    if (waiting_.empty()) return;
    const Bytes bytes = std::exchange(waiting_, {});
    changed_.notify_all();
    lock.unlock();
    // In slices, or the pipe would stand empty while all is checked, and a stop has no time for that.
    for (std::size_t at = 0; at < bytes.size(); at += kSlice)
      turn_.write(ByteView{bytes}.subspan(at, std::min(kSlice, bytes.size() - at)));
  }
}

}  // namespace mixcast::ingest
