#pragma once

#include <deque>

#include "base/segment.h"
#include "standby/partners.h"

namespace mixcast::standby {

// Whether that partner is fit to store a copy, by what it says of itself.
[[nodiscard]] bool could_confirm(const Partner& partner);

// Holds a segment that is on our disk until it may be published: once a partner has confirmed that it is on
// its disk too, or once the record in etcd says that we are alone. That is our *leave*. We ask for it when
// partners fail us. It holds until we give it up, whatever becomes of etcd.
class Clearance {
 public:
  struct Waiting {
    Segment segment;  // Without its media, once it is too old to play.
    Instant stored;
  };

  // `alone_from` is the leave that was written with the term, or 0.
  void begin_term(SegmentId alone_from);
  // What still waits, and all up to `last` that is stored later, will never be published.
  void end_term(SegmentId last);
  void add(Instant now, Segment segment);
  // The organizer's word stands in for a leave that is overdue.
  void order_on() { ordered_ = ordered_ || withholds_; }
  // Throughout a term.
  void advance(Instant now, const State& own, const Record& record, std::span<const Partner> partners);
  // In order.
  [[nodiscard]] std::optional<Segment> poll();

  [[nodiscard]] const std::deque<Waiting>& waiting() const { return waiting_; }
  // What the record should say, and whether etcd has yet to answer that.
  [[nodiscard]] SegmentId alone_from() const { return alone_from_; }
  [[nodiscard]] bool asks_leave() const { return alone_from_ != 0 && !granted_; }
  [[nodiscard]] bool alone() const { return granted_ || ordered_; }
  // Whether the show has stopped, for want of both a partner and etcd.
  [[nodiscard]] bool withholds() const { return withholds_; }

 private:
  [[nodiscard]] bool is_let_down(Instant now, std::span<const Partner> partners) const;
  void watch_for_return(Instant now, Term term, std::span<const Partner> partners);

  std::deque<Waiting> waiting_;
  std::deque<Segment> cleared_;
  SegmentId abandoned_ = 0;
  bool withholds_ = false;

  SegmentId alone_from_ = 0;
  std::int64_t asked_at_ = 0;  // The record's revision then.
  bool granted_ = false;
  bool ordered_ = false;

  std::deque<std::pair<Instant, SegmentId>> recent_;
  SegmentId due_ = 0;  // A partner that keeps up has confirmed this one.
  Instant kept_up_since_ = kNever;
};

}  // namespace mixcast::standby
