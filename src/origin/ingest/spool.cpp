#include "origin/ingest/spool.h"

#include "platform/os/backlog.h"
#include "platform/os/system.h"

namespace mixcast::ingest {
namespace {

constexpr std::size_t kMaxWaitingBytes = 128 << 20;
static_assert(kMaxWaitingBytes < kMostBacklogBytes);
// End must not wait for what is held of an encoder that goes on sending, since that never runs out.
constexpr Duration kEncoderHasStopped = 100ms;

}  // namespace

Spool::~Spool() {
  const std::lock_guard lock{mutex_};
  closed_ = true;
  changed_.notify_all();
}

void Spool::write(ByteView bytes, Instant due) {
  std::unique_lock lock{mutex_};
  if (waiting_bytes_ >= kMaxWaitingBytes)
    tell("lost the room for more input: the origin has not read for minutes");
  changed_.wait(lock, [&] { return waiting_bytes_ < kMaxWaitingBytes; });
  waiting_.push_back({due, {bytes.begin(), bytes.end()}});
  waiting_bytes_ += bytes.size();
  last_write_ = host_now();
  if (waiting_.front().due <= last_write_) turn_.expect_more(true);
  changed_.notify_all();
}

void Spool::run() {
  for (Bytes bytes = await_due(); !bytes.empty(); bytes = await_due()) turn_.write(bytes);
}

Bytes Spool::await_due() {
  // More at once, and the pipe would stand empty while all is checked. A stop has no time for that.
  constexpr std::size_t kSlice = 64 << 10;
  std::unique_lock lock{mutex_};
  for (Bytes bytes;;) {
    const Instant now = host_now();
    for (; !waiting_.empty() && bytes.size() < kSlice && (closed_ || waiting_.front().due <= now);
         waiting_.pop_front())
      bytes.insert(bytes.end(), waiting_.front().bytes.begin(), waiting_.front().bytes.end());
    const Instant stopped = last_write_ + kEncoderHasStopped;
    turn_.expect_more(!bytes.empty() || (!waiting_.empty() && now >= stopped));
    if (!bytes.empty() || closed_) {
      waiting_bytes_ -= bytes.size();
      changed_.notify_all();
      return bytes;
    }
    if (waiting_.empty()) {
      changed_.wait(lock);
    } else {
      changed_.wait_for(lock, std::min(waiting_.front().due, now < stopped ? stopped : kNever) - now);
    }
  }
}

}  // namespace mixcast::ingest
