#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <thread>

#include "media/program.h"
#include "platform/os/system.h"

namespace mixcast::ingest {

// Logs the source's tracks to the disk while they wait for the transcoder, on a thread of its own.
// origin/archive/kept/held_input.h reads that after a crash.
class WriteAhead {
 public:
  explicit WriteAhead(Path folder) : folder_(std::move(folder)) {}

  // Whole TS packets. It never blocks.
  void add(ByteView packets);
  // The origin has read all that was added before then.
  void note_passed(Instant added) { passed_ = added; }

 private:
  struct File {
    Path path;
    Instant began;
    Instant last_write;
    Instant passed = kNever;
  };

  void run(const std::stop_token& stop);
  Result<> write(ByteView packets);
  Result<> begin_file();
  void remove_stored();
  void begin_anew();

  const Path folder_;
  std::atomic<Instant> passed_ = kLongAgo;
  std::mutex mutex_;  // For the next three.
  std::condition_variable_any stopped_;
  Bytes unwritten_;
  bool has_overflowed_ = false;

  ProgramTables tables_;
  std::deque<File> files_;
  Fd newest_;
  int next_number_ = 0;
  std::jthread thread_{std::bind_front(&WriteAhead::run, this)};
};

}  // namespace mixcast::ingest
