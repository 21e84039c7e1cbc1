#pragma once

#include "origin/failover/clearance.h"
#include "origin/failover/registrar.h"

namespace mixcast::standby {

// What a member knows of its own fitness to publish. Flaw explains the parts.
struct Fitness {
  bool has_room = false;
  bool caught_up = false;
  bool has_clock = false;
  bool gets_copies = false;
  Instant reached_audience = kLongAgo;  // When a packet last left that a viewer or a tracker answered.
  Instant last_input = kLongAgo;
  bool input_ended = false;
  bool is_spent = false;  // Its input has ended, and it is not for this member to end the event.
  Duration input_span{};
  bool input_is_seamless = false;  // It reaches back to the newest segment on disk.
  Term highest_term = 0;           // That its disk or the trackers know of.
  Progress stored;
  bool inside_event = false;  // Its disk ends there.
  bool disk_hangs = false;
  bool wants_end = false;
  bool end_is_ordered = false;
  Instant reached_viewers = kLongAgo;  // As `reached_audience`, but trackers do not count.
  bool lost_viewers = false;
  // It has no tracker of its own for viewers to call, but the trackers count some.
  bool has_viewers_elsewhere = false;
  bool has_finished =
      false;  // All its input is published, no more comes, and no partner is known to have any.
  Term noted_term = kLastTerm;  // It stands for no higher one, until its disk has taken a note of that.
  std::uint64_t gate = 0;       // As in State.
  Progress known;               // The newest that anybody is known to have stored.
  SegmentId last_end = 0;       // The highest that is known to be on a disk.
  EventTime clock;              // Zero if it has none.
};

// An End that reached etcd, and perhaps no disk. Whoever begins the next event stores it first.
struct OwedEnd {
  SegmentId last = 0;
  EventTime time;  // Zero if that is not known.
  EventId event;
};

struct Takeover {
  Term term = 0;
  // Set if the predecessor has stopped for good and said where. Then its numbers simply go on.
  std::optional<SegmentId> after;
  Instant predecessor_heard;
  Term replaced = 0;           // The highest earlier term that is known.
  bool fenced = false;         // etcd said that its holder had no leave.
  bool accounted = false;      // etcd said that its holder has ended the event.
  SegmentId ended_at = 0;      // As in Record.
  bool follows_order = false;  // etcd said that the organizer has ended the event, and this begins the next.
  std::optional<OwedEnd> owed_end;
  Term numbered_in = 0;  // With `after`: as in State.
};

// Decides when this member stands for election, and what role follows from the outcome.
//
// etcd says who has won: the one whose compare-and-swap succeeds. Heartbeats only say when to try. So a
// wrong guess costs a takeover, never two winners. Only a member that the holder or the organizer has named
// takes its term first, and writes it then. The holder decides a handover: it names a successor, which
// accepts, and then gives that one its term. So a successor that wakes from a pause has nothing left to
// decide. The acting member publishes what its partners have confirmed, or else with etcd's leave
// (Clearance). It stops when it hears of a later term.
//
//   standby -> elected -> acting -> deposed -> standby
class Election {
 public:
  // `even_if_unfit`: the organizer has ordered this member on, for whenever no other acts.
  Election(Instant now, MemberId self, Rank rank, bool even_if_unfit);

  // Every few milliseconds.
  void advance(Instant now, const Registrar& registrar, std::span<const Partner> partners,
               const Fitness& fitness);
  // It is void after `until`, and once a new term has begun.
  void ask(Request request, Instant until);
  // When deposed. `complete`: all up to `last` has been published, so its successor may go on from there.
  void step_down(SegmentId last, bool complete = true);
  void end_event(SegmentId last, EventTime time);

  // What etcd should be asked to write, for as long as that holds.
  [[nodiscard]] const std::optional<Record>& proposal() const { return proposal_; }
  [[nodiscard]] std::optional<Takeover> take_takeover() { return std::exchange(takeover_, std::nullopt); }
  [[nodiscard]] const State& state() const { return state_; }
  [[nodiscard]] Clearance& clearance() { return clearance_; }
  [[nodiscard]] const Clearance& clearance() const { return clearance_; }
  // The term whose segments it may confirm, or 0.
  [[nodiscard]] Term confirmed_term() const;
  // Whether etcd says that the event has ended since this member started.
  [[nodiscard]] bool end_is_in_etcd() const { return end_is_in_etcd_; }
  // Whether it heard of that only from etcd, and so may hold input from after the end.
  [[nodiscard]] bool missed_end() const { return missed_end_; }
  // For one that acts: whether no partner can miss the event's end, so that it may be announced.
  [[nodiscard]] bool end_is_safe() const { return end_is_safe_; }
  // Whether it wants the end of an event, and another has begun since.
  [[nodiscard]] bool is_outlived() const { return is_outlived_; }
  // Whether it may soon have to stand, since the acting origin has gone quiet.
  [[nodiscard]] bool misses_holder() const { return misses_holder_; }
  // Whether it wants to stand, or soon may, and for which term.
  [[nodiscard]] bool may_stand() const {
    return state_.role == Role::kStandby && (stands_ || misses_holder_);
  }
  [[nodiscard]] Term next_term() const { return rank_.first_after(state_.highest_term); }
  // The highest term that it has ever stood for.
  [[nodiscard]] Term stood_for() const { return stood_for_; }
  // The takeover that its latest candidacy was for, if that term has come and is not its own to act in.
  [[nodiscard]] std::optional<Takeover> missed_takeover() const;
  // Whether nobody acts because it waits for a partner with more input to catch up.
  [[nodiscard]] bool gives_way() const { return gives_way_; }

 private:
  // One call's arguments.
  struct View {
    Instant now;
    const Registrar& registrar;
    std::span<const Partner> partners;
    const Fitness& fitness;
  };

  void observe(const View& view);
  void enter_term(Instant now, Term term);
  [[nodiscard]] Flaw find_flaw(const View& view) const;
  [[nodiscard]] bool is_fit(const Fitness& fitness) const;
  [[nodiscard]] bool drops_tickets(const View& view) const;
  void stand_by(const View& view);
  void claim(const View& view, Term term);
  void win(Instant now, Term term);
  void watch_holder(const View& view, const Partner* holder);
  [[nodiscard]] bool should_replace(const View& view, const Partner& holder) const;
  [[nodiscard]] bool has_its_viewers(const View& view, const State& holder) const;
  [[nodiscard]] bool should_fill_vacancy(const View& view) const;
  [[nodiscard]] Duration head_start_of_others(const View& view) const;
  [[nodiscard]] bool partner_has_more_input(const View& view) const;
  [[nodiscard]] bool awaits_catch_up(const View& view) const;
  [[nodiscard]] bool holder_is_gone(const View& view) const;
  [[nodiscard]] bool has_audience(Instant now) const;
  void await_predecessor(const View& view);
  [[nodiscard]] bool lacks_what_others_confirmed(const View& view) const;
  void act(const View& view);
  void hand_over(const View& view);
  void secure_end(const View& view);
  void propose(const View& view, Term term, SegmentId alone_from, Servers without);
  [[nodiscard]] bool asked(Instant now, Request request) const {
    return request_ == request && now < asked_until_;
  }

  MemberId self_;
  Rank rank_;
  bool even_if_unfit_;
  State state_;
  Clearance clearance_;
  std::optional<Record> proposal_;
  std::optional<Takeover> takeover_;
  Request request_ = Request::kNone;
  Instant asked_until_ = kLongAgo;

  Instant advanced_;
  Instant thawed_ = kLongAgo;  // When we last found that we had been frozen.
  Instant input_since_ = kNever;
  Instant audience_since_ = kNever;
  Instant partner_behind_ = kLongAgo;  // When one was last seen catching up.
  Instant stored_at_ = kLongAgo;       // When our disk last got a newer segment.
  Instant viewers_since_ = kNever;
  Instant wanted_since_ = kNever;
  Instant missed_viewers_ = kLongAgo;  // When we last acted for an audience of which none reached us.
  bool stands_ = false;
  bool gives_way_ = false;
  bool knows_past_ = false;
  bool lacks_confirmed_ = false;

  bool saw_event_run_ = false;  // In the record. Otherwise an end there is an earlier event's.
  bool end_is_in_etcd_ = false;
  bool missed_end_ = false;
  Instant doubting_since_ = kNever;
  std::optional<Term> wished_in_;  // The highest term when it came to want the end.
  EventTime ordered_at_;
  bool is_outlived_ = false;
  bool end_is_safe_ = false;

  // Of the holder of the highest term.
  Instant watching_since_;  // Silence before this says nothing of it.
  Instant holder_heard_ = kLongAgo;
  bool knows_holder_ = false;     // It has answered us in that term, so its silence means something.
  Instant witnessed_ = kLongAgo;  // When we first reached the audience during that silence.
  bool misses_holder_ = false;
  bool line_is_lossy_ = false;  // Up to its last answer.

  // Of our latest candidacy and term.
  Term stood_for_ = 0;
  Term replaced_ = 0;
  bool fenced_ = false;
  bool accounted_ = false;
  SegmentId ended_at_ = 0;
  bool follows_order_ = false;
  std::optional<OwedEnd> owed_end_;
  bool filling_vacancy_ = false;
  bool ordered_ = false;
  bool appointed_ = false;  // By the organizer or the holder, and so before etcd has heard of it.
  Term accepted_ = 0;       // Ours as soon as the holder says that it has begun.
  Term first_term_ = 0;
  Instant elected_at_;
  Instant named_successor_ = kLongAgo;
};

}  // namespace mixcast::standby
