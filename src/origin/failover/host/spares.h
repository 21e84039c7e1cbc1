#pragma once

#include "origin/archive/kept/keeper_thread.h"
#include "origin/failover/host/links.h"
#include "origin/failover/host/spare_store.h"
#include "origin/failover/host/worker.h"
#include "origin/failover/spare_copier.h"

namespace mixcast::standby {

// Connects a SpareCopier with this server's keeper, its links, and a SpareStore on a thread of its own.
class Spares {
 public:
  Spares(const Path& data, const std::vector<Address>& partners, KeeperThread& keeper, Links& links);

  // Every few milliseconds. `ends`: this server knows of the event's end.
  void advance(Instant now, bool ends, std::optional<Rate> rate);
  // After the event's end. The first call seals this server's input.
  [[nodiscard]] bool may_leave(Instant now);
  [[nodiscard]] SpareCopier& copier() { return copier_; }

 private:
  struct News {
    std::vector<Segment> written;
    std::vector<Input> inputs;
    bool is_sealed = false;
    std::optional<Write> put_off;
  };

  void take_commits();
  void take_news(Instant now);
  void carry_out(Write write);
  void post(std::function<News()> job);

  KeeperThread& keeper_;
  Links& links_;
  SpareCopier copier_;
  bool is_leaving_ = false;
  bool has_last_commit_ = false;
  bool is_sealed_ = false;
  std::optional<Write> waiting_for_room_;
  Instant next_try_;

  std::mutex mutex_;
  std::vector<News> news_;

  // The worker's own.
  Disk disk_;
  SpareStore store_;
  Worker worker_;
};

}  // namespace mixcast::standby
