#pragma once

#include <boost/icl/interval_set.hpp>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "archive/archive.h"
#include "archive/archive_reader.h"

namespace mixcast::standby {

// Numbers are consecutive within a run, so this is a few intervals however long the event.
using Numbers = boost::icl::interval_set<SegmentId>;

// This member's archive as its partners see it: which segments it holds, of its own or copied, and the newest
// of them in memory. Shared between threads.
class Library {
 public:
  // It reads through the archive on a thread of its own, and is not open() until then.
  Library(Path data, Retention retention);

  // Once it is durable.
  void note_published(const Segment& segment);
  // Those that it lacks are durable when it returns.
  Result<> store_copies(std::vector<Segment> segments);
  // The latest that have been handed to store_copies(), without waiting for the disk.
  [[nodiscard]] std::deque<Segment> take_arrivals();

  [[nodiscard]] bool open() const { return open_; }
  [[nodiscard]] Numbers held() const;
  // What this process has published beyond `known`. If that is nothing, it waits a moment first.
  [[nodiscard]] Numbers await_published(const Numbers& known, const std::stop_token& stop);
  // Passes over what is damaged or has been pruned. It fails only if `visit` does.
  Result<> read(SegmentRange range, const std::function<Result<>(const Segment&)>& visit) const;

 private:
  void take_stock(const std::stop_token& stop);
  Result<> commit(std::span<const Segment> consecutive);

  const Path data_;
  const Retention retention_;
  std::atomic<bool> open_ = false;

  mutable std::mutex mutex_;
  std::condition_variable_any news_;
  Numbers held_;
  Numbers published_;
  std::deque<Segment> newest_;
  std::deque<Segment> arrivals_;

  std::mutex writing_;
  Disk disk_;
  std::optional<Archive> copies_;
  SegmentId last_copy_ = 0;

  std::jthread thread_;
};

}  // namespace mixcast::standby
