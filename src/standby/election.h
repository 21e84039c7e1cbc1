#pragma once

#include <span>

#include "standby/partners.h"

namespace mixcast::standby {

// What a member knows of its own fitness to publish.
struct Fitness {
  Instant last_input = kLongAgo;
  bool input_ended = false;
  bool can_begin = false;    // It has the event clock.
  bool catching_up = false;  // It is still copying what a partner has.
  Term highest_term = 0;     // That its disk or the trackers know of.
};

struct Takeover {
  Term term = 0;
  // Set if the predecessor has stopped for good and said where. Then its numbers simply go on.
  std::optional<SegmentId> after;
  Instant predecessor_heard;
};

// Decides when this member stands for election, and what role follows from the outcome.
//
// etcd alone says who has won: a term goes to the one whose compare-and-swap succeeds. Heartbeats only say
// when to try, since etcd's leases take seconds to run out. So a wrong guess costs a takeover, never two
// winners. The acting member needs nobody's consent to go on. It stops when it hears of a later term.
//
//   standby -> elected -> acting -> deposed -> standby
//
// It owns no socket, clock or thread.
class Election {
 public:
  Election(Instant now, MemberId self) : self_(self), advanced_(now), watching_since_(now) {}

  // Every few milliseconds.
  void advance(Instant now, const Registry& registry, std::span<const Partner> partners,
               const Fitness& fitness);
  // For an upgrade: the acting member asks a standby to take over, and a standby does so.
  void hand_over(Instant now);
  // When deposed, once all that it has numbered is stored.
  void step_down(SegmentId last);
  void end_event(SegmentId last);

  // What etcd should be asked to write, for as long as that holds.
  [[nodiscard]] const std::optional<Record>& proposal() const { return proposal_; }
  [[nodiscard]] std::optional<Takeover> take_takeover() { return std::exchange(takeover_, std::nullopt); }
  [[nodiscard]] const State& state() const { return state_; }

 private:
  void observe(Instant now, const Registry& registry, std::span<const Partner> partners,
               const Fitness& fitness);
  void stand_by(Instant now, const Registry& registry, const Partner* holder, const Fitness& fitness);
  [[nodiscard]] bool should_replace(Instant now, const Partner& holder) const;
  [[nodiscard]] bool is_vacant(Instant now, const Registry& registry) const;
  void await_predecessor(Instant now, std::span<const Partner> partners);
  void act(Instant now, const Registry& registry, std::span<const Partner> partners);

  MemberId self_;
  State state_;
  std::optional<Record> proposal_;
  std::optional<Takeover> takeover_;
  Record seen_;
  bool heard_holder_ = false;  // Since it was elected.
  Instant advanced_;
  Instant watching_since_;  // Silence before this says nothing of the holder.
  Instant acting_heard_ = kLongAgo;
  Instant input_since_ = kNever;
  bool filling_vacancy_ = false;  // Our latest proposal was to replace a silent holder.
  Instant elected_at_;
  Instant hand_over_until_ = kLongAgo;
};

}  // namespace mixcast::standby
