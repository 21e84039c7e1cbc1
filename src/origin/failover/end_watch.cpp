#include "origin/failover/end_watch.h"

namespace mixcast::standby {
namespace {

// What is born later than this after an End may be the next show.
constexpr Duration kLastInput = 2s;

}  // namespace

std::optional<OwedEnd> find_owed_end(const Record& record, const Fitness& fitness) {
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
  is_outlived_ = is_outlived_ || (wished_in_ && record.first_term > *wished_in_ && record.holder != self_);
  was_missed_ = was_missed_ || is_outlived_;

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
  was_missed_ = was_missed_ || (is_in_etcd_ && record.ending == Ending::kStored);
}

std::optional<Record> EndWatch::proposal(const View& view) const {
  Record record = view.registrar.record();
  if (is_in_etcd_ || is_outlived_ || record.term == 0 || record.ended) return std::nullopt;
  record.ended = true;
  record.ending = Ending::kUnseen;
  record.by_input = !view.fitness.end_is_ordered;
  record.end_time = ordered_at_;
  return record;
}

}  // namespace mixcast::standby
