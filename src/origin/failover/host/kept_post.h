#pragma once

#include <set>

#include "origin/archive/kept/courier.h"
#include "origin/archive/kept/keeper_thread.h"
#include "origin/failover/host/links.h"
#include "origin/failover/host/worker.h"
#include "origin/failover/parting.h"

namespace mixcast::standby {

// Runs a Courier on the links that a member has for its copies. The member never sees those messages.
class KeptPost {
 public:
  KeptPost(const Path& data, KeeperThread& keeper, Links& links)
      : keeper_(keeper), links_(links), courier_(data, disk_) {}

  // What the member does with its links.
  void note(const Dial& dial) { dialed_.insert(dial.link); }
  void note(const HangUp& hang_up) { dialed_.erase(hang_up.link); }
  // Whether the input is not for the member. While its archive is `incomplete`, what is kept may yet turn up
  // in it, and so is not passed on.
  [[nodiscard]] bool takes(Input& input, bool incomplete);
  void ask(Instant now);
  // For a server that is about to leave after the event's end. Its partner's export would lack what only this
  // one has kept, and the other way round.
  [[nodiscard]] bool is_done(Instant now);

 private:
  void handle(const LinkMessage& message, bool incomplete);
  void post(std::function<void()> job);

  KeeperThread& keeper_;
  Links& links_;
  std::set<LinkId> dialed_;
  Instant next_ask_ = kLongAgo;
  bool is_leaving_ = false;
  std::mutex mutex_;
  Parting parting_;  // Under the mutex.
  std::atomic<int> waiting_jobs_ = 0;
  // The worker's own.
  Disk disk_;
  Courier courier_;

  Worker worker_;
};

}  // namespace mixcast::standby
