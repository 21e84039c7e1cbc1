#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>

#include "base/units.h"

namespace mixcast {

// Writes to a file descriptor from a thread of its own, so that a full pipe, a stopped terminal or a hung
// disk holds up nobody else. O_NONBLOCK would not cover the disk, and is shared with whoever started us.
//
// That thread may be stuck in a write when the process ends, so a LineWriter is never destroyed.
class LineWriter {
 public:
  explicit LineWriter(int fd) : fd_(fd) {}
  ~LineWriter() = delete;

  // False if too much is waiting already. The text is then dropped.
  bool write(std::string text);
  // Gives the reader until then to take what is waiting.
  void drain(std::chrono::steady_clock::time_point deadline);

 private:
  [[noreturn]] void run();

  const int fd_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::string> waiting_;
  bool started_ = false;  // Most viewers never say a word, and need no thread.
};

}  // namespace mixcast
