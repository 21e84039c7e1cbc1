#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "origin/archive/kept/keeper.h"

namespace mixcast {

inline constexpr Duration kMostUnstored = 400ms;  // A crash may cost as much.

// Runs a Keeper and a Thinner off the network's thread. Any thread may call it, and only finish() and
// add_loss() block.
class KeeperThread {
 public:
  explicit KeeperThread(Keeper::Config config);

  // By the event clock, once a tracker has told it. Until then the wall clock stands in.
  void set_clock(Instant now, EventTime clock) {
    offset_ = clock.time_since_epoch() - now.time_since_epoch();
  }
  // As kept input is dated.
  [[nodiscard]] EventTime date(Instant at) const { return EventTime{at.time_since_epoch() + offset_.load()}; }
  void add_cut(const Cut& cut);
  void add_early_sound(const Cut& cut);
  // As unread_input() in files.h. It is marked when this returns, so that no End overtakes it. With
  // partners it may reach `until` a later time, through which another's video must run.
  void add_loss(Instant after, Instant until);
  void add_stored(const Segment& segment);
  // The earliest birth of a cut that the disk refuses, or kNever.
  [[nodiscard]] Instant refused_from() const { return refused_from_; }
  // Whether the disk has hung for a second, or has refused a lone origin's cuts for as long. With partners a
  // full disk's last room is for their segments.
  [[nodiscard]] bool is_behind() const { return swept_at_.load() < host_now() - 1s; }
  [[nodiscard]] std::optional<std::string> poll_warning();
  [[nodiscard]] std::vector<KeptCommit> take_commits();
  // As in Keeper. One fetch at a time.
  void hold_from(SegmentId count) { first_held_ = count; }
  [[nodiscard]] bool holds(SegmentId count);
  void fetch(SegmentId first, SegmentId count);
  [[nodiscard]] std::optional<std::map<SegmentId, Bytes>> poll_fetched();

  // Nothing more of this event will be published, so all that is missing is written.
  void settle_all();
  [[nodiscard]] bool has_settled_all() const { return all_settled_; }
  // Writes all else that is missing, and stops. It fails if some of that is not on disk.
  Result<> finish();

 private:
  struct Mail {
    std::vector<Cut> early_sound;
    std::vector<Cut> cuts;
    std::vector<Segment> stored;
    std::size_t bytes = 0;
    SegmentId dropped_cuts = 0;  // After the others.
  };

  void run(const std::stop_token& stop, Keeper::Config config);
  void thin(const std::stop_token& stop, const Keeper::Config& config);
  Result<> sweep(Keeper& keeper, Instant due);
  void mark_unkept(Instant from);
  void serve_fetch(const Keeper& keeper);

  const Path data_;
  const bool is_alone_;
  std::atomic<SegmentId> last_stored_;
  std::atomic<Duration> offset_;
  std::atomic<SegmentId> first_held_ = 0;  // 0: none.
  std::atomic<Instant> refused_from_ = kNever;
  std::atomic<Instant> swept_at_ = host_now();
  std::atomic<bool> over_ = false;
  std::atomic<bool> all_settled_ = false;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  Mail mail_;
  std::vector<KeptCommit> commits_;
  std::optional<std::string> warning_;

  std::pair<SegmentId, SegmentId> written_;
  std::optional<std::pair<SegmentId, SegmentId>> to_fetch_;
  std::optional<std::map<SegmentId, Bytes>> fetched_;
  Instant last_born_ = kLongAgo;  // These two are the thread's.
  Instant given_up_from_ = kNever;
  Result<> outcome_;
  std::jthread thread_;
};

}  // namespace mixcast
