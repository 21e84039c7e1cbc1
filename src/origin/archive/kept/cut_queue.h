#pragma once

#include "origin/archive/kept/keeper_thread.h"

namespace mixcast {

// A lone origin's cuts, on their way from the input to their numbers. It may wait for those for hours, and a
// live encoder cannot. So when memory runs short, the media of cuts that are too old to play are left to the
// keeper, which has them on disk, and are fetched back in their turn.
class CutQueue {
 public:
  // It must be given the same cuts as that keeper, in the same order.
  explicit CutQueue(KeeperThread& keeper, std::size_t most_bytes = 16 << 20);

  // After every sleep. Nothing is fetched while the origin `waits`: retention may yet take what follows it.
  void advance(Instant now, bool waits);
  // False while the source is faster than the disk.
  [[nodiscard]] bool has_room() const { return bytes_ < most_bytes_; }
  void add(Cut cut);
  [[nodiscard]] std::optional<Cut> poll();
  // Whether poll() has passed over a cut that was born by then, and that the disk did not give back.
  [[nodiscard]] bool take_loss(Instant born) {
    return lost_ <= born && std::exchange(lost_, kNever) != kNever;
  }

  [[nodiscard]] bool empty() const { return fetched_.empty() && on_disk_.empty() && newest_.empty(); }
  // When to call advance() and poll().
  [[nodiscard]] Instant next_cut_at(Instant now) const;

 private:
  [[nodiscard]] SegmentId first_on_disk() const { return first_newest_ - std::ssize(on_disk_); }
  void take_fetched();
  void fetch_more();

  KeeperThread& keeper_;
  std::size_t most_bytes_;
  // The queue's three parts, oldest first.
  std::deque<Cut> fetched_;  // One that is lost has no media.
  std::deque<Cut> on_disk_;  // Without their media.
  std::deque<Cut> newest_;
  SegmentId first_newest_ = 1;  // As the keeper counts cuts.
  std::size_t bytes_ = 0;       // Of the newest.
  std::size_t asked_for_ = 0;   // Of those on disk.
  Instant lost_ = kNever;
};

}  // namespace mixcast
