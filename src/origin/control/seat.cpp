#include "origin/control/seat.h"

namespace mixcast {
namespace {

// News of an End takes less on any working path, and two readings of the event clock differ by less.
constexpr Duration kStale = 2s;
// To drop the last event's encoder, and to read what has queued up from it.
constexpr Duration kDraining = 2s;

}  // namespace

void Seat::join(Instant now, EventTime clock, const Ledger& ledger, bool was_cut_off) {
  event_ = ledger.running_at(was_cut_off ? clock - (now - opened_) : EventTime::max());
}

void Seat::enter(Instant now, EventNumber event) {
  opened_ = now;
  event_ = event;
  has_seen_order_ = false;
  missed_end_.reset();
  over_since_ = kNever;
}

// The end of a partner's input closes an event without an order. If ours goes on, it is the next event's.
void Seat::note(Instant now, const standby::Status& status, const Ledger& ledger) {
  is_confirmed_ = is_confirmed_ || status.shares_event;
  acts_ = status.acting;
  const bool is_left_over = ledger.is_closed(event_) && !ledger[event_].ordered;
  over_since_ = is_left_over ? std::min(over_since_, now) : kNever;
  if (status.went_on_at > over_since_) enter(opened_, ledger.running_at(EventTime::max()));
}

standby::Serving Seat::review(Instant now, EventTime clock, const Ledger& ledger, bool is_ending) {
  // An old disk and an etcd that has forgotten have made us take a number that was used up before.
  const EventTime opened = clock - (now - opened_);
  if (const auto order = ledger[event_].ordered;
      order && *order < opened - kStale && !is_confirmed_ && !is_ending)
    enter(opened_, std::max(event_, ledger.running_at(opened)));

  const auto order = ledger[event_].ordered;
  if (order && !std::exchange(has_seen_order_, true) && *order < clock - kStale) {
    missed_end_ = order;
    // To close the input would drop the encoder of the event that is running.
    if (has_next_event_ && !is_ending && !ledger.is_over(ledger.newest()) &&
        (!acts_ || ledger.is_closed(event_))) {
      enter(now, ledger.newest());
      input_from_ = now + kDraining;
    }
  }
  const EventNumber ended = ledger.last_ordered();
  return {.head{event_, ended, ledger[ended].ordered.value_or(EventTime{})},
          .awaits_number = event_ == 0,
          .is_closed = ledger.is_closed(event_),
          .missed_end = missed_end_,
          .input_from = input_from_,
          .owed_end = ledger.is_closed(event_ - 1) ? std::nullopt : ledger[event_ - 1].ordered,
          .closed_ordinal = ledger.occasion(event_).closed_ordinal};
}

}  // namespace mixcast
