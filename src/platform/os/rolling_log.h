#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <optional>
#include <thread>

#include "platform/os/log_files.h"

namespace mixcast {

// Keeps the end of a stream in a folder, until its reader has long had it. It writes on a thread of its own,
// into files of a few seconds (log_files.h). While the reader keeps up nothing is synced, so the files
// are as a rule removed before they reach the disk.
class RollingLog {
 public:
  // How many of the latest bytes the reader has yet to take charge of. Nothing once it is stopping: it
  // vouches for no more, and is owed no more.
  using Untaken = std::function<std::optional<std::size_t>()>;

  // It goes on after the files that are there, of which the reader is to get `inherited` bytes again. Both
  // functions are called on its thread, the second at most once.
  RollingLog(Path folder, std::size_t inherited, Untaken untaken,
             std::function<void(const std::string&)> on_failure);

  // It never blocks. It returns their offset in the stream.
  std::uint64_t add(ByteView bytes);
  // Whether it may be the only place of more bytes: it keeps up, and the disk has room for the whole backlog
  // once more.
  [[nodiscard]] bool has_room();
  // Bytes of its own that the reader has yet to take, once they are written. For one thread.
  Result<Bytes> fetch(std::uint64_t offset, std::size_t size);
  // What the stream would go on with, if nothing else came. It stands until the next call, or the next bytes.
  void set_tail(Bytes tail);
  // How far the stream has come. If it `hastens`, that is written at once.
  [[nodiscard]] std::uint64_t place(bool hastens);
  // Whether the disk or the reader has all before that.
  [[nodiscard]] bool has_saved(std::uint64_t place) const { return saved_ >= place; }

 private:
  struct File {
    Path path;
    std::uint64_t end = 0;  // In the stream.
    Instant began = kLongAgo;
    Instant taken = kNever;
    bool is_synced = false;
  };

  void run(const std::stop_token& stop);
  Result<> store(ByteView bytes, ByteView tail, std::uint64_t end, bool is_awaited);
  Result<> write(std::uint64_t end, bool is_retry);
  Result<> replace_tail(ByteView bytes);
  [[nodiscard]] Path next_path() const;
  Result<> sync();
  void note_stored(std::uint64_t end, bool is_written, std::uint64_t backlog);
  void note_shortfall(bool lacks_some);
  void remove_taken(std::uint64_t taken);
  void recycle_oldest();
  void begin_anew();

  const Path folder_;
  const Untaken untaken_;
  std::function<void(const std::string&)> on_failure_;
  std::mutex mutex_;  // For the next nine.
  std::condition_variable_any stopped_;
  std::condition_variable stored_;
  std::uint64_t stored_to_;                   // All before that is written, or given up.
  std::map<std::uint64_t, Path> beginnings_;  // Of its files, in the stream.
  bool has_room_ = false;
  Bytes unwritten_;
  std::uint64_t added_;
  Bytes tail_;  // Unwritten.
  bool is_hastened_ = false;

  std::uint64_t fetched_from_ = 0;
  Bytes fetched_;  // A whole file.

  std::atomic<std::uint64_t> saved_ = 0;
  std::deque<File> files_;
  std::uint64_t pending_from_ = 0;
  long next_number_ = 0;
  bool has_new_file_ = false;  // Whose name is not synced.
  Bytes pending_;              // Blocks that the disk has refused so far.
  bool has_gap_ = false;       // Those were too many, and so were all since.
  Path shortfall_;             // Its marker, if any.
  Instant fell_short_at_ = kLongAgo;
  bool has_tail_ = false;  // Under the next file's name.
  std::jthread thread_{std::bind_front(&RollingLog::run, this)};
};

}  // namespace mixcast
