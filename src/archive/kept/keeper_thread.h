#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "archive/kept/keeper.h"

namespace mixcast {

// Runs a Keeper off the network's thread. Any thread may call it, and only finish() blocks.
class KeeperThread {
 public:
  explicit KeeperThread(Keeper::Config config);

  // By the event clock, once a tracker has told it. Until then the wall clock stands in.
  void set_clock(Instant now, EventTime clock) {
    offset_ = clock.time_since_epoch() - now.time_since_epoch();
  }
  void add_cut(const Cut& cut);
  void add_stored(const Segment& segment);
  [[nodiscard]] std::optional<std::string> poll_warning();
  // As Keeper::settle() last said.
  [[nodiscard]] std::vector<Path> settled();
  // The organizer has ended the event. What is still on its way to being published need not be kept.
  void close(Instant now) { last_due_ = std::min<Instant>(last_due_, now - Keeper::kPatience); }
  // Writes all else that is missing, and stops. It fails if some of that is not on disk.
  Result<> finish();

 private:
  struct Mail {
    std::vector<Cut> cuts;
    std::vector<Segment> stored;
    std::size_t bytes = 0;
  };

  void run(const std::stop_token& stop, Keeper::Config config);
  void recall(const std::stop_token& stop, const Path& data, const Keeper::Past& past);
  Result<> sweep(Keeper& keeper, Instant due);

  std::atomic<Duration> offset_;
  std::atomic<Instant> last_due_ = kNever;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  Mail mail_;
  std::optional<std::string> warning_;
  std::vector<Path> settled_;
  Result<> outcome_;
  std::jthread thread_;
};

}  // namespace mixcast
