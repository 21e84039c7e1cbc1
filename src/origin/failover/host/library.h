#pragma once

#include "origin/archive/archive.h"
#include "origin/archive/evidence.h"
#include "origin/failover/host/mailbox.h"
#include "origin/failover/host/worker.h"

namespace mixcast::standby {

// Does a member's work on the archive's folder. Reading has a thread of its own, since it may take long.
class Library {
 public:
  Library(Path data, Retention retention, Mailbox& mailbox);

  void carry_out(const Read& read);
  void carry_out(Write write);
  void carry_out(const Note& note);
  void carry_out(const Vouch& vouch);
  // Reports a Room. With `probe` the disk must take a sync.
  void inspect(bool probe);

 private:
  void take_stock(std::vector<ChunkSummary> chunks);
  void verify(const ChunkSummary& summary);
  Result<> store(std::span<const Segment> copies);

  const Path data_;
  const Retention retention_;
  Mailbox& mailbox_;

  // The writer's own.
  Disk disk_;
  std::optional<Archive> copies_;
  Result<VouchFile> vouch_file_;
  bool takes_syncs_ = true;
  SegmentId last_copy_ = 0;

  Worker reader_;
  Worker writer_;
  Worker verifier_;  // It posts to the reader, and so must stop first.
};

}  // namespace mixcast::standby
