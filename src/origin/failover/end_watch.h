#pragma once

#include "origin/failover/fitness.h"

namespace mixcast::standby {

inline constexpr Duration kEndDoubt = 2s;  // To read the input that has queued up in a pause.

// An End that reached etcd, and perhaps no disk. Whoever begins the next event stores it first.
struct OwedEnd {
  SegmentId last = 0;
  EventTime time;  // Zero if that is not known.
  EventId event;
};

[[nodiscard]] std::optional<OwedEnd> find_owed_end(const Record& seen, const Fitness& fitness);

// Learns from etcd's record whether the event that this member serves has ended.
class EndWatch {
 public:
  explicit EndWatch(MemberId self) : self_(self) {}

  // On each turn. `thawed`: when this process last found that it had been frozen.
  void observe(const View& view, Instant thawed);
  // For a standby that wants the end: the record that would say so, unless that is needless.
  [[nodiscard]] std::optional<Record> proposal(const View& view) const;

  // Whether etcd says that the event has ended since this member started.
  [[nodiscard]] bool is_in_etcd() const { return is_in_etcd_; }
  // Whether it heard of that late or only from etcd, and so may hold input from after the end.
  [[nodiscard]] bool was_missed() const { return was_missed_; }
  // Whether it wants the end of an event, and another has begun since.
  [[nodiscard]] bool is_outlived() const { return is_outlived_; }
  // Whether the holder's input has ended, and ours has yet to show whether it goes on.
  [[nodiscard]] bool is_in_doubt() const { return doubting_since_ != kNever; }
  // Nobody is elected for an event that is over, but to store an End that no other server has.
  [[nodiscard]] bool bars_election(const Fitness& fitness) const;
  // When the organizer pressed End, or zero.
  [[nodiscard]] EventTime ordered_at() const { return ordered_at_; }

 private:
  void read_own_record(const View& view, Instant thawed);

  MemberId self_;
  bool saw_event_run_ = false;  // In the record. Otherwise an end there is an earlier event's.
  EventNumber named_ = 0;       // Ours, while the record names it.
  bool is_over_ = false;
  bool is_closed_ = false;
  bool is_in_etcd_ = false;
  bool was_missed_ = false;
  bool is_outlived_ = false;
  Instant doubting_since_ = kNever;
  std::optional<Term> wished_in_;  // The highest term when it came to want the end.
  EventTime ordered_at_;
};

}  // namespace mixcast::standby
