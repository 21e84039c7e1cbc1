#pragma once

#include "origin/failover/copier.h"
#include "origin/failover/partners.h"

namespace mixcast::standby {

// The births between which a member has had input without a break, and still has it in its reserve.
struct Cover {
  EventTime from;
  EventTime to;
};

// Judges a member's archive against what others are known to have published: by their heartbeats, their
// offers of copies, and the record in etcd, which outlasts them.
class Completeness {
 public:
  explicit Completeness(bool marked_incomplete) : has_hole_(marked_incomplete) {}

  // `witnessed`: the highest number that a tracker or a viewer shows of an event that has not ended.
  void advance(Instant now, const Record& record, std::span<const Partner> partners, const Copier& copier,
               Cover cover, SegmentId witnessed);

  // This member's stream has skipped some moments, which a partner that is out of touch may have published.
  void note_break();
  // Before advance(). `confirmed`: when etcd last showed that this member acts in the highest term, or
  // kLongAgo if it does not now. Nobody else has published during a break that lies within such a time.
  void confirm_term(Instant now, Instant confirmed);

  // Whether its disk and its reserve together reach to the newest segment, so that it can go on without a
  // hole.
  [[nodiscard]] bool caught_up() const { return caught_up_; }
  [[nodiscard]] bool incomplete() const { return has_hole_ || lags_ || unconfirmed_break_; }
  // By others, even if no server has it any more.
  [[nodiscard]] SegmentId highest_published() const { return known_.number; }
  [[nodiscard]] Witness known() const { return {known_.number, known_.born}; }

 private:
  void note_hole();

  // It has had all of every partner's segments in this term, and etcd has confirmed the term ever since.
  bool is_sole_writer_ = false;
  std::optional<Instant> unconfirmed_break_;
  bool caught_up_ = false;
  bool lags_ = false;  // Its disk ends early.
  bool has_hole_;      // Only a partner can fill it.
  EventTime newest_;   // The latest birth that we have heard of, even if whoever told us has forgotten it.
  Instant all_alive_since_ = kNever;
  Instant level_since_ = kNever;
  Progress known_;
  SegmentId awaited_ = 0;  // What that was when our disk last reached it.
  Instant awaited_since_;
};

}  // namespace mixcast::standby
