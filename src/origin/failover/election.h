#pragma once

#include "origin/failover/clearance.h"
#include "origin/failover/end_watch.h"
#include "origin/failover/failure_detector.h"

namespace mixcast::standby {

struct Takeover {
  Term term = 0;
  // Set if the predecessor has stopped for good and said where. Then its numbers simply go on.
  std::optional<SegmentId> after;
  Instant predecessor_heard;
  Term replaced = 0;     // The highest earlier term that is known.
  bool fenced = false;   // etcd said that its holder had no leave.
  bool undated = false;  // Only a tracker or a viewer has told of that term, so it may have run at any time.
  bool accounted = false;      // etcd said that its holder has ended the event.
  SegmentId ended_at = 0;      // As in Record.
  bool follows_order = false;  // etcd said that the organizer has ended the event, and this begins the next.
  std::optional<OwedEnd> owed_end;
  Term numbered_in = 0;  // With `after`: as in State.
};

// Stands for election, and decides what role follows from the outcome.
//
// etcd says who has won: the one whose compare-and-swap succeeds. A FailureDetector only says when to try.
// Only a member that the holder or the organizer has named takes its term first, and writes it then. The
// holder decides a handover: it names a successor, which accepts, and then gives that one its term. So a
// successor that wakes from a pause has nothing left to decide. The acting member publishes what its partners
// have confirmed, or else with etcd's leave (Clearance). It stops when it hears of a later term.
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
  // Only for partners to hear.
  void set_api_progress(const ApiProgress& own) { state_.api = own; }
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
  [[nodiscard]] const EndWatch& end() const { return end_; }
  // For one that acts: whether no partner can miss the event's end, so that it may be announced.
  [[nodiscard]] bool end_is_safe() const { return end_is_safe_; }
  // Whether it may soon have to stand, since the acting origin has gone quiet.
  [[nodiscard]] bool misses_holder() const { return detector_.misses_holder(); }
  // Whether it wants to stand, or soon may, and for which term.
  [[nodiscard]] bool may_stand() const {
    return state_.role == Role::kStandby && (stands_ || misses_holder());
  }
  [[nodiscard]] Term next_term() const { return rank_.first_after(state_.highest_term); }
  // The highest term that it has ever stood for.
  [[nodiscard]] Term stood_for() const { return candidacy_.term; }
  // The takeover that its latest candidacy was for, if that term has come and is not its own to act in.
  [[nodiscard]] std::optional<Takeover> missed_takeover() const;
  // Whether nobody acts because it waits for a partner with more input to catch up.
  [[nodiscard]] bool gives_way() const { return gives_way_; }

 private:
  void observe(const View& view);
  void enter_term(Instant now, Term term);
  [[nodiscard]] Flaw find_flaw(const View& view) const;
  [[nodiscard]] bool is_fit(const Fitness& fitness) const;
  [[nodiscard]] bool drops_tickets(const View& view) const;
  [[nodiscard]] bool may_act(const View& view) const;
  void stand_by(const View& view);
  void stand(const View& view, const Partner* holder);
  void claim(const View& view, Term term);
  void win(Instant now, Term term);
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
  FailureDetector detector_;
  EndWatch end_;
  std::optional<Record> proposal_;
  std::optional<Takeover> takeover_;
  Request request_ = Request::kNone;
  Instant asked_until_ = kLongAgo;

  Instant advanced_;
  Instant thawed_ = kLongAgo;  // When we last found that we had been frozen.
  Term dated_term_ = 0;        // The highest that etcd or its holder has told of.
  bool stands_ = false;
  bool gives_way_ = false;
  bool knows_past_ = false;
  bool lacks_confirmed_ = false;

  bool end_is_safe_ = false;

  // Of our latest candidacy and term.
  Takeover candidacy_;
  bool filling_vacancy_ = false;
  bool ordered_ = false;
  bool appointed_ = false;  // By the organizer or the holder, and so before etcd has heard of it.
  Term accepted_ = 0;       // Ours as soon as the holder says that it has begun.
  Term first_term_ = 0;
  Instant elected_at_;
  Instant named_successor_ = kLongAgo;
};

}  // namespace mixcast::standby
