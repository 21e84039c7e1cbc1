#include "standby/election.h"

namespace mixcast::standby {
namespace {

// An encoder is lost to one member if the other has had input for this long, and it has had none.
constexpr Duration kEncoderSilence = 600ms;
// Where nobody acts, a member that has input gets this head start.
constexpr Duration kHeadStart = 1s;
// After an outage that may have been our own, heartbeats get time to come back too.
constexpr Duration kSettle = 4 * kHeartbeatPeriod;
constexpr Duration kHandOverPatience = 3s;

bool is_in_office(const Partner& partner) {
  return partner.state.role != Role::kStandby && partner.state.role != Role::kDeposed;
}

const Partner* find(std::span<const Partner> partners, auto&& wanted) {
  const auto found = std::ranges::find_if(partners, wanted);
  return found == partners.end() ? nullptr : &*found;
}

}  // namespace

void Election::advance(Instant now, const Registry& registry, std::span<const Partner> partners,
                       const Fitness& fitness) {
  observe(now, registry, partners, fitness);
  proposal_.reset();
  state_.successor = {};
  if (state_.role == Role::kStandby) {
    const Partner* holder = find(partners, [&](const Partner& each) {
      const bool holds = is_in_office(each) ? each.state.term >= seen_.term
                                            : each.id == seen_.holder && each.state.term < seen_.term;
      return holds && each.alive(now);
    });
    stand_by(now, registry, holder, fitness);
  }
  if (state_.role == Role::kElected) await_predecessor(now, partners);
  if (state_.role == Role::kActing) act(now, registry, partners);
}

void Election::hand_over(Instant now) { hand_over_until_ = now + kHandOverPatience; }

void Election::step_down(SegmentId last) {
  state_.role = Role::kStandby;
  state_.last = last;
}

void Election::end_event(SegmentId last) {
  state_.role = Role::kEnded;
  state_.last = last;
}

void Election::observe(Instant now, const Registry& registry, std::span<const Partner> partners,
                       const Fitness& fitness) {
  if (now - std::exchange(advanced_, now) > kSilence / 2) watching_since_ = now;  // We were frozen ourselves.
  if (registry.record.holder != seen_.holder) heard_holder_ = false;
  seen_ = registry.record;

  const Term before = state_.highest_term;
  state_.highest_term = std::max({before, seen_.term, fitness.highest_term});
  for (const Partner& each : partners)
    state_.highest_term = std::max(state_.highest_term, each.state.highest_term);
  if (state_.highest_term != before) {
    watching_since_ = now;
    hand_over_until_ = kLongAgo;
  }

  state_.input_silence = now - fitness.last_input;
  input_since_ =
      fitness.input_ended || state_.input_silence > kEncoderSilence ? kNever : std::min(input_since_, now);
  state_.catching_up = fitness.catching_up;
  state_.ready = state_.role == Role::kStandby && input_since_ != kNever && fitness.can_begin &&
                 !fitness.catching_up && registry.up_since != kNever;
}

void Election::stand_by(Instant now, const Registry& registry, const Partner* holder,
                        const Fitness& fitness) {
  if (seen_.holder == self_ && seen_.term > state_.term && seen_.term == state_.highest_term) {
    state_ = {.role = Role::kElected,
              .term = seen_.term,
              .highest_term = seen_.term,
              .input_silence = state_.input_silence};
    elected_at_ = now;
    return;
  }
  if (holder != nullptr) {
    acting_heard_ = holder->answered;
    heard_holder_ = heard_holder_ || holder->id == seen_.holder;
  }
  // One whose input has ended would end the event.
  const bool eligible =
      fitness.can_begin && !fitness.catching_up && !fitness.input_ended && registry.up_since <= now - kSettle;
  if (!eligible || !(holder != nullptr ? should_replace(now, *holder) : is_vacant(now, registry))) return;
  proposal_ = {state_.highest_term + 1, self_, seen_.revision};
  filling_vacancy_ = holder == nullptr;
}

bool Election::should_replace(Instant now, const Partner& holder) const {
  if (!state_.ready || holder.state.role != Role::kActing) return false;
  const bool lost_encoder =
      std::min(holder.state.input_silence, now - input_since_) > kEncoderSilence + state_.input_silence;
  return lost_encoder || holder.state.successor == self_ || now < hand_over_until_;
}

// Two members that reach etcd but not each other must not depose each other by turns. So a holder that we
// have never heard is believed to live for as long as its lease does.
bool Election::is_vacant(Instant now, const Registry& registry) const {
  const Duration silence = now - std::max(acting_heard_, watching_since_);
  const bool presumed_alive = !heard_holder_ && seen_.holder != self_ && registry.holder_has_lease;
  return !presumed_alive && silence >= kSilence + (input_since_ == kNever ? kHeadStart : 0ms);
}

void Election::await_predecessor(Instant now, std::span<const Partner> partners) {
  const Partner* predecessor = find(partners, [&](const Partner& each) {
    return each.alive(now) && each.state.term != 0 && each.state.term + 1 == state_.term;
  });
  const bool stopped = predecessor != nullptr && predecessor->state.last != 0;
  if (predecessor != nullptr && !stopped && now - elected_at_ < kSilence) return;
  // One that has come back from a silence has left a gap, which viewers must not wait for.
  const bool seamless = stopped && !filling_vacancy_;
  takeover_ = {state_.term, seamless ? std::optional{predecessor->state.last} : std::nullopt,
               predecessor != nullptr ? now : acting_heard_};
  state_.role = Role::kActing;
}

void Election::act(Instant now, const Registry& registry, std::span<const Partner> partners) {
  if (state_.highest_term > state_.term) {
    state_.role = Role::kDeposed;
    return;
  }
  // etcd has come back with an old or empty disk.
  if (seen_.term < state_.term && registry.up_since != kNever)
    proposal_ = {state_.term, self_, seen_.revision};
  const Partner* ready =
      find(partners, [&](const Partner& each) { return each.alive(now) && each.state.ready; });
  if (ready != nullptr && now < hand_over_until_) state_.successor = ready->id;
}

}  // namespace mixcast::standby
