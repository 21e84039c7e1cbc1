#pragma once

#include "origin/archive/ledger.h"
#include "origin/failover/status.h"

namespace mixcast {

// Decides which event this server serves, and tells its origin what the ledger says of that. It owns no clock
// or thread.
class Seat {
 public:
  // `opened`: none of the process's input is older.
  Seat(Instant opened, bool has_next_event) : has_next_event_(has_next_event), opened_(opened) {}

  // 0 until it has joined one.
  [[nodiscard]] EventNumber event() const { return event_; }
  // Once the ledger is known to be current. A server that was cut off until then belongs to the event that
  // was running at its start, whatever has become of that.
  void join(Instant now, EventTime clock, const Ledger& ledger, bool was_cut_off);
  // With a fresh input.
  void enter(Instant now, EventNumber event);

  // Once a second, with partners.
  void note(Instant now, const standby::Status& status, const Ledger& ledger);
  // Whenever the ledger has changed. `is_ending`: the origin has begun to end its event, which so stays its
  // own.
  [[nodiscard]] standby::Serving review(Instant now, EventTime clock, const Ledger& ledger, bool is_ending);

 private:
  bool has_next_event_;
  Instant opened_;
  EventNumber event_ = 0;
  bool is_confirmed_ = false;  // A partner has served the same event, so the ledger was not out of date.
  bool acts_ = false;
  Instant input_from_ = kLongAgo;  // As in Serving.
  bool has_seen_order_ = false;
  std::optional<EventTime> missed_end_;
  Instant over_since_ = kNever;
};

}  // namespace mixcast
