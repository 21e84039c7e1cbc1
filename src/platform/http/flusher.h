#pragma once

#include "platform/http/connection.h"
//
#include <atomic>
#include <boost/asio/io_context.hpp>
#include <deque>
#include <mutex>

namespace mixcast::http {

class ChunkQueue;

// Writes all of one thread's streams in one loop (journal/edge-speed.md).
//
// A write costs about as much as 20 kB in it. So a thread with many streams lets a few frames gather for
// each.
class Flusher {
 public:
  // What the streams share while they are written, so that it stays in the cache.
  struct Bench {
    std::vector<std::shared_ptr<const Bytes>> chunks;
    std::vector<ByteView> parts;
    Bytes wire;
    std::atomic<std::uint64_t> bytes_sent = 0;
  };

  explicit Flusher(asio::io_context& context) : context_(context), timer_(context) {}

  // Any thread may call these three.
  void add(std::weak_ptr<ChunkQueue> queue, Instant due);
  // For how long a frame may wait for others.
  [[nodiscard]] Duration gathering() const;
  [[nodiscard]] std::uint64_t bytes_sent() const { return bench_.bytes_sent; }

  [[nodiscard]] Bench& bench() { return bench_; }
  // It counts as a stream while it lasts.
  [[nodiscard]] std::shared_ptr<const void> ticket() const { return streams_; }

 private:
  struct Turn {
    Instant due;
    std::weak_ptr<ChunkQueue> queue;
  };

  void run();
  [[nodiscard]] std::optional<Turn> take(Instant now);

  asio::io_context& context_;
  asio::steady_timer timer_;
  Bench bench_;
  std::shared_ptr<const int> streams_ = std::make_shared<const int>();
  std::mutex mutex_;
  std::deque<Turn> urgent_;
  std::deque<Turn> gathering_;
  Instant next_run_ = kNever;
};

}  // namespace mixcast::http
