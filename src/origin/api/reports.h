#pragma once

#include <atomic>

#include "edge/report/chronicle.h"
#include "origin/archive/ledger.h"
#include "origin/failover/host/worker.h"
#include "platform/os/system.h"

namespace mixcast::api {

// This server's report of each event, as N.json in a folder. All its work is done on a thread of its own, so
// a slow disk holds nobody up.
class Reports {
 public:
  explicit Reports(Path folder) : folder_(std::move(folder)) {}
  ~Reports();

  // Once a second.
  void note(EventNumber event, Chronicle::Second second);
  // The event has just ended, or this server has just learned so.
  void close(EventNumber event);
  // `take` is called on that thread. An event that had no viewers has an empty report.
  void describe(EventNumber event, std::function<void(Result<nlohmann::json>)> take);

 private:
  [[nodiscard]] Path path_of(EventNumber event) const { return folder_ / fmt::format("{}.json", event); }
  [[nodiscard]] Result<Chronicle> read(EventNumber event) const;
  [[nodiscard]] bool is_witness() const;
  void turn_to(EventNumber event);
  void save();

  Path folder_;
  std::atomic<int> waiting_ = 0;
  // Only the caller uses these.
  EventNumber noted_event_ = 0;
  Instant noted_ = kLongAgo;
  Instant here_since_;
  // Only the worker uses these.
  EventNumber event_ = 0;
  Result<Chronicle> open_;
  bool is_unsaved_ = false;
  bool has_warned_ = false;
  Instant saved_ = kLongAgo;
  standby::Worker worker_;
};

}  // namespace mixcast::api
