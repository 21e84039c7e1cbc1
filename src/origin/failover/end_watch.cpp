#include "origin/failover/end_watch.h"

namespace mixcast::standby {
namespace {

// What is born later than this after an End may be the next show.
constexpr Duration kLastInput = 2s;

// An End may have reached the ledger, and not the record.
Record with_owed_end(Record record, const Serving& serving) {
  if (serving.owed_end && record.event < serving.head.event && (!record.ended || record.by_input)) {
    record.ended = true;
    record.by_input = false;
    record.end_time = *serving.owed_end;
  }
  return record;
}

bool is_said_to_be_over(const View& view) {
  const Serving& serving = view.fitness.serving;
  Head most = serving.head;
  most.add({view.registrar.record().event});
  for (const Partner& each : view.partners) most.add(each.state.head);
  const EventNumber event = serving.head.event;
  return event != 0 && (serving.is_closed || most.event > event || most.ended >= event);
}

}  // namespace

std::optional<OwedEnd> find_owed_end(const Record& seen, const Fitness& fitness) {
  const Record record = with_owed_end(seen, fitness.serving);
  const auto [known, born, event] = fitness.known;
  const bool is_stored = record.ending == Ending::kStored || fitness.last_end >= known ||
                         (fitness.last_end >= record.published.number && fitness.last_end > record.ended_at);
  const bool is_due =
      record.ended ? !record.by_input : record.end_time != EventTime{} && known <= record.published.number;
  if (!is_due || is_stored) return std::nullopt;
  // The record may be old, and the next event under way. The end then lies where the record has it.
  const bool is_soon = born <= std::max(record.end_time, record.published.born) + kLastInput;
  return OwedEnd{is_soon ? known : record.published.number, record.end_time, record.published.event};
}

void EndWatch::observe(const View& view, Instant thawed) {
  const auto& [now, registrar, partners, fitness, own] = view;
  const Record& record = registrar.record();
  if (fitness.wants_end && !wished_in_) wished_in_ = own.highest_term;
  if (fitness.end_is_ordered && ordered_at_ == EventTime{})
    ordered_at_ = floor<std::chrono::milliseconds>(fitness.clock.value_or(EventTime{}));
  const EventNumber event = fitness.serving.head.event;
  is_over_ = fitness.serving.awaits_number || is_said_to_be_over(view);
  if (fitness.serving.awaits_number) return;

  // Without numbers, only the order in which we saw things tells whose end the record has.
  const bool is_named = event != 0 && record.event != 0;
  const bool shows_later = is_named ? record.event > event : wished_in_ && record.first_term > *wished_in_;
  is_outlived_ = is_outlived_ || (fitness.wants_end && shows_later && record.holder != self_);
  is_closed_ = is_closed_ || is_outlived_ || (fitness.wants_end && fitness.serving.is_closed);
  was_missed_ = was_missed_ || is_closed_ || (fitness.serving.missed_end && own.role == Role::kStandby);
  if (is_named && record.event != event) {
    doubting_since_ = kNever;
    return;
  }

  if (std::exchange(named_, is_named ? event : 0) != event && is_named) saw_event_run_ = true;
  read_own_record(view, thawed);
}

void EndWatch::read_own_record(const View& view, Instant thawed) {
  const auto& [now, registrar, partners, fitness, own] = view;
  const Record& record = registrar.record();
  saw_event_run_ = saw_event_run_ || (registrar.asked() != kLongAgo && !record.ended);
  // The holder may have ended with its input while we were away. Ours shows in a moment whether it goes on.
  const bool doubts_end =
      saw_event_run_ && record.by_input && own.role == Role::kStandby && !fitness.input_ended;
  doubting_since_ = doubts_end ? std::max(std::min(doubting_since_, now), thawed) : kNever;
  if (doubts_end && now - doubting_since_ > kEndDoubt && own.has_input) saw_event_run_ = false;
  if (saw_event_run_ && record.ended && record.term == own.highest_term &&
      (!doubts_end || (now - doubting_since_ > kEndDoubt && !own.expects_input)) &&
      !std::exchange(is_in_etcd_, true))
    was_missed_ = was_missed_ || !fitness.wants_end;
  // One that wants the end finishes it only for a holder that has failed to.
  is_closed_ = is_closed_ || (is_in_etcd_ && record.ending == Ending::kStored);
  was_missed_ = was_missed_ || is_closed_;
}

bool EndWatch::bars_election(const Fitness& fitness) const {
  if (fitness.rests || is_closed_ || is_in_doubt()) return true;
  const bool owes_close = fitness.serving.head.event != 0 && fitness.end_is_ordered;
  return !owes_close && (was_missed_ || is_over_);
}

std::optional<Record> EndWatch::proposal(const View& view) const {
  Record record = view.registrar.record();
  if (is_in_etcd_ || is_outlived_ || record.term == 0 || record.ended) return std::nullopt;
  const EventNumber event = view.fitness.serving.head.event;
  if (view.fitness.rests || (event != 0 && record.event != 0 && record.event != event)) return std::nullopt;
  record.ended = true;
  record.ending = Ending::kUnseen;
  record.by_input = !view.fitness.end_is_ordered;
  record.end_time = ordered_at_;
  return record;
}

}  // namespace mixcast::standby
