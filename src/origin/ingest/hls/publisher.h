#pragma once

#include "origin/ingest/hls/follower.h"
#include "origin/ingest/hls/ledger_file.h"
#include "origin/ingest/stage.h"

namespace mixcast::ingest::hls {

// Takes a Follower's segments through a muxer to the stage, and keeps the ledger in step with the input's
// log.
//
// No one write covers both. Frames must never come twice, so the ledger counts them just before they are
// written. If they are many it says that it is ahead until the log has them, and a crash in between is a
// loss. Cargo may come twice, so it counts only once it is logged.
class Publisher {
 public:
  // `file` may be null.
  Publisher(Stage& stage, const Site& site, const Lineup& lineup, Ledger ledger, LedgerFile* file);

  // Until the follower is outdated, and all that had come is out. Returns the ledger as it then stands.
  Ledger run(Follower& follower);

 private:
  struct Unlogged {
    std::uint64_t place = 0;  // In the log.
    Ledger ledger;
  };

  void take(Follower& follower);
  void write_settled(bool is_last_call);
  void store(Ledger ledger, bool is_synced);
  [[nodiscard]] bool holds_some() const;
  void announce(bool holds);

  Stage& stage_;
  const std::string who_;
  const bool is_carried_;
  LedgerFile* file_;
  std::unique_ptr<Muxer> muxer_;
  Bookkeeper books_;
  std::unique_ptr<Stage::Turn> turn_;
  Instant given_up_at_ = kLongAgo;
  Instant last_due_ = kLongAgo;
  Duration advance_{};  // The muxer's, as far as the stage has followed it.
  std::optional<Unlogged> unlogged_;
  bool is_ahead_ = false;
  bool has_announced_ = false;
  bool has_stopped_ = false;
  bool has_named_overdue_ = false;
};

}  // namespace mixcast::ingest::hls
