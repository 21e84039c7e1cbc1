#pragma once

#include "origin/failover/copier.h"
#include "origin/failover/fitness.h"
#include "origin/failover/partners.h"

namespace mixcast::standby {

// Judges a member's archive against what others are known to have published: by their heartbeats, their
// offers of copies, and the record in etcd, which outlasts them.
class Completeness {
 public:
  // `witnessed`: the highest number that a tracker or a viewer shows of an event that has not ended.
  void advance(Instant now, const Record& record, std::span<const Partner> partners, const Copier& copier,
               Cover cover, SegmentId witnessed);

  // Whether its disk and its reserve together reach to the newest segment, so that it can go on without a
  // hole.
  [[nodiscard]] bool caught_up() const { return caught_up_; }
  // Whether its disk ends early.
  [[nodiscard]] bool lags() const { return lags_; }
  // Whether a partner is known to have anything that has not come.
  [[nodiscard]] bool incomplete() const { return has_hole_ || lags_; }
  // For long enough to have all of their segments and notes.
  [[nodiscard]] bool is_level_with_all() const { return is_level_with_all_; }
  // By others, even if no server has it any more.
  [[nodiscard]] SegmentId highest_published() const { return known_.number; }
  [[nodiscard]] Witness known() const { return {known_.number, known_.born}; }
  [[nodiscard]] EventId newest_event() const { return known_.event; }

 private:
  bool caught_up_ = false;
  bool lags_ = false;
  bool has_hole_ = false;
  bool is_level_with_all_ = false;
  EventTime newest_;  // The latest birth that we have heard of, even if whoever told us has forgotten it.
  Instant all_alive_since_ = kNever;
  Instant level_since_ = kNever;
  Progress known_;
  SegmentId awaited_ = 0;  // What that was when our disk last reached it.
  Instant awaited_since_;
};

}  // namespace mixcast::standby
