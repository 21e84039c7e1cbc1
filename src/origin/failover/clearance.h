#pragma once

#include <deque>

#include "base/segment.h"
#include "origin/failover/partners.h"

namespace mixcast::standby {

// Whether that partner is fit to store a copy, by what it says of itself.
[[nodiscard]] bool could_confirm(const Partner& partner);

// Holds a segment that is on our disk until it may be published: once every partner has confirmed that it is
// on its disk too, but for those that the record in etcd leaves out. That is our *leave*. We ask for it when
// a partner fails us. It holds until we give it up, whatever becomes of etcd.
//
// So a partner that is not left out has all that was published, and can stop us by confirming no more.
class Clearance {
 public:
  struct Waiting {
    Segment segment;  // Without its media, once it is too old to play and much else waits.
    Instant stored;
  };

  // With the leave that was written with the term.
  void begin_term(const Record& record, const State& own, std::span<const Partner> partners);
  // What still waits, and all up to `last` that is stored later, will never be published.
  void end_term(SegmentId last);
  void add(Instant now, Segment segment);
  // The organizer's word stands in for a leave that is overdue.
  void order_on();
  // Throughout a term.
  void advance(Instant now, const State& own, const Record& record, std::span<const Partner> partners);
  // In order.
  [[nodiscard]] std::optional<Segment> poll();

  [[nodiscard]] const std::deque<Waiting>& waiting() const { return waiting_; }
  // What the record should say, and whether etcd has yet to answer that.
  [[nodiscard]] Servers without() const;
  [[nodiscard]] SegmentId alone_from() const { return alone_from_; }
  [[nodiscard]] bool asks_leave() const;
  [[nodiscard]] bool alone() const { return !leaves_.empty() && std::ranges::all_of(leaves_, &Leave::holds); }
  // Whether the show has stopped, for want of both a partner and etcd.
  [[nodiscard]] bool withholds() const { return withholds_; }

 private:
  // To do without one partner.
  struct Leave {
    Servers server = 0;
    bool asked = false;
    std::int64_t asked_at = 0;  // The record's revision then.
    bool granted = false;
    bool ordered = false;
    Instant kept_up_since = kNever;

    [[nodiscard]] bool holds() const { return granted || ordered; }
  };

  [[nodiscard]] bool is_cleared(SegmentId id, const State& own, std::span<const Partner> partners) const;
  [[nodiscard]] bool is_let_down(Instant now, Term term, const Partner& partner) const;
  [[nodiscard]] bool keeps_up(Instant now, Term term, const Partner& partner) const;

  std::deque<Waiting> waiting_;
  std::deque<Segment> cleared_;
  SegmentId abandoned_ = 0;
  bool withholds_ = false;

  std::vector<Leave> leaves_;  // In the partners' order.
  SegmentId alone_from_ = 0;

  std::deque<std::pair<Instant, SegmentId>> recent_;
  SegmentId due_ = 0;  // A partner that keeps up has confirmed this one.
};

}  // namespace mixcast::standby
