#pragma once

#include <poll.h>

#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "origin/archive/archive.h"
#include "origin/archive/event_number.h"
#include "origin/archive/key_mark.h"

namespace mixcast {

// Keeps the disk off the network's thread. Whatever gathers during one sync shares the next, so a slow disk
// delays segments but does not fall behind.
class ArchiveThread {
 public:
  struct Stored {
    Segment segment;
    std::string sha256;
  };

  ArchiveThread(Archive archive, KeyMark mark);

  // The segment's run and the key's mark keep `term`.
  void store(Segment segment, Term term = 0);
  // For the runs that begin from now on.
  void set_occasion(const Occasion& occasion);
  // This process was the only origin of that term, so a clean stop may seal it.
  void seal_at_stop(Term term) { own_term_ = term; }
  // Those that have become durable, in order. After a failure no more come.
  [[nodiscard]] Result<std::vector<Stored>> take_stored();

  // Stored or not, but not yet taken.
  [[nodiscard]] std::size_t pending_bytes() const { return pending_bytes_; }
  // How long the commit under way has taken, or one that has only just ended.
  [[nodiscard]] Duration commit_time(Instant now) const;
  // What to wait for before take_stored().
  [[nodiscard]] pollfd interest() const { return {news_.get(), POLLIN}; }

 private:
  void run(const std::stop_token& stop);
  std::vector<Segment> wait_for_batch(const std::stop_token& stop);
  void note_stop();
  Result<> commit(std::vector<Segment> batch);
  Result<> assign_run(std::span<Segment> batch);

  // The thread's own.
  Archive archive_;
  KeyMark mark_;
  SegmentId last_ = -1;
  EventTime last_born_;
  RunId run_;
  // The caller's own.
  std::size_t pending_bytes_ = 0;
  // Shared.
  Fd news_;
  std::atomic<Term> own_term_ = 0;

  std::atomic<Instant> commit_began_ = kNever;
  std::atomic<Instant> commit_ended_ = kLongAgo;
  std::atomic<Duration> last_commit_took_{};
  std::mutex mutex_;
  std::condition_variable_any work_;
  std::vector<Segment> waiting_;
  std::vector<Stored> stored_;
  Occasion occasion_;
  Result<> health_;

  std::jthread thread_;
};

}  // namespace mixcast
