#include "origin/failover/election.h"

namespace mixcast::standby {
namespace {

// The end of a partner's input ends the event only for a member whose own has been silent for this long.
constexpr Duration kLongestHiccup = 10s;
// After an outage that may have been our own, heartbeats get time to come back too.
constexpr Duration kSettle = 4 * kHeartbeatPeriod;

bool is_in_office(const State& state) { return state.acts() || (state.role == Role::kEnded && !state.rests); }

}  // namespace

Election::Election(Instant now, MemberId self, Rank rank, bool even_if_unfit)
    : self_(self),
      rank_(rank),
      even_if_unfit_(even_if_unfit),
      state_{.rank = rank.index, .servers = rank.count},
      detector_(now, self),
      end_(self),
      advanced_(now) {}

void Election::advance(Instant now, const Registrar& registrar, std::span<const Partner> partners,
                       const Fitness& fitness) {
  const View view{now, registrar, partners, fitness, state_};
  observe(view);
  proposal_.reset();
  state_.successor = {};
  state_.accepts = 0;
  stands_ = gives_way_ = false;
  if (state_.role == Role::kStandby && !state_.rests) stand_by(view);
  if (state_.role == Role::kElected) await_predecessor(view);
  state_.is_ending = state_.role == Role::kActing && fitness.has_finished;
  if (state_.role == Role::kActing) act(view);
  if (state_.role == Role::kDeposed) clearance_.advance(now, state_, registrar.record(), partners);
  state_.withholds = clearance_.withholds();
  if (fitness.wants_end || state_.is_ending || state_.role == Role::kEnded) secure_end(view);
  state_.flaw = find_flaw(view);
  const auto acts = [](const Partner& each) { return each.state.role == Role::kActing; };
  const Partner* acting = find_alive(now, partners, acts);
  state_.acting_term = state_.role == Role::kActing ? state_.term
                       : acting != nullptr          ? acting->state.term
                                                    : 0;
  state_.wants_office = state_.role == Role::kStandby && asked(now, Request::kHandOver);
}

void Election::ask(Request request, Instant until) {
  request_ = request;
  asked_until_ = until;
}

void Election::step_down(SegmentId last, bool complete) {
  state_.role = Role::kStandby;
  state_.flaw = Flaw::kNoClock;  // Until it has a fresh origin.
  state_.last = last;
  state_.heir = complete ? state_.highest_term : 0;
  clearance_.end_term(last);
}

// The fence. Whatever a member has confirmed is behind it when it takes over, so nothing of the old term is
// published later, except with leave. Only a successor that waits for its predecessor's last segment confirms
// up to that.
Term Election::confirmed_term() const {
  if (state_.role == Role::kElected) return filling_vacancy_ ? 0 : candidacy_.replaced;
  return proposal_ && proposal_->term > state_.highest_term && filling_vacancy_ ? 0 : state_.highest_term;
}

std::optional<Takeover> Election::missed_takeover() const {
  if (state_.role != Role::kStandby || !filling_vacancy_ || candidacy_.term > state_.highest_term)
    return std::nullopt;
  return candidacy_;
}

void Election::end_event(SegmentId last, EventTime time) {
  state_.role = Role::kEnded;
  state_.ended = time;
  state_.last = last;
}

void Election::observe(const View& view) {
  const auto& [now, registrar, partners, fitness, own] = view;
  if (now - std::exchange(advanced_, now) > kSilence / 2) detector_.thaw(thawed_ = now);

  Term highest =
      std::max({state_.highest_term, registrar.record().term, fitness.highest_term, fitness.replaced_term});
  for (const Partner& each : partners) highest = std::max(highest, each.state.highest_term);
  dated_term_ = std::max({dated_term_, registrar.record().term, state_.term});
  for (const Partner& each : partners)
    dated_term_ = std::max({dated_term_, each.state.term, each.state.accepts});
  if (highest != state_.highest_term) enter_term(now, highest);

  state_.stored = fitness.stored;
  state_.gate = fitness.gate;
  state_.head = fitness.serving.head;
  state_.rests = fitness.rests;
  state_.input_span = fitness.rests ? Duration{} : fitness.cover.to - fitness.cover.from;
  state_.input_silence = now - fitness.last_input;
  state_.has_input = !fitness.input_ended && state_.input_silence <= kEncoderSilence;
  state_.expects_input =
      !fitness.input_ended && (state_.input_silence < kLongestHiccup || now - thawed_ < kEndDoubt);
  state_.viewer_silence = std::min<Duration>(now - fitness.reached_viewers, kNoViewer);
  state_.is_wanted = state_.role == Role::kActing && fitness.has_viewers_elsewhere;
  detector_.observe(view);
  end_.observe(view, thawed_);

  // A record that lacks even our own term has been wiped or rolled back.
  const Record& record = registrar.record();
  const auto was_heard = [](const Partner& each) { return each.answered != kLongAgo; };
  knows_past_ = knows_past_ || (record.term != 0 && record.term >= fitness.highest_term) ||
                !fitness.inside_event || std::ranges::any_of(partners, was_heard);

  lacks_confirmed_ = lacks_what_others_confirmed(view);
}

void Election::enter_term(Instant now, Term term) {
  state_.highest_term = term;
  detector_.enter_term(now, now - named_successor_ < kSilence);
  request_ = Request::kNone;
}

bool Election::is_fit(const Fitness& fitness) const {
  return fitness.has_room && !fitness.disk_hangs && fitness.caught_up && knows_past_ && !lacks_confirmed_;
}

// The record speaks for partners that have not been heard, so the organizer can open an event at all servers.
bool Election::drops_tickets(const View& view) const {
  const Record& record = view.registrar.record();
  return state_.gate == 0 && std::ranges::any_of(view.partners, [&](const Partner& each) {
           return each.answered != kLongAgo ? each.state.gate != 0 : record.has_tickets && !record.ended;
         });
}

bool Election::may_act(const View& view) const {
  return (is_fit(view.fitness) || even_if_unfit_) && !drops_tickets(view);
}

Flaw Election::find_flaw(const View& view) const {
  if (state_.role != Role::kStandby) {
    if (view.fitness.disk_hangs) return Flaw::kNoRoom;
    if (!detector_.reaches_audience()) return Flaw::kOutOfReach;
    // Neighbors that are sent nothing say little.
    return view.fitness.lost_viewers && detector_.input_since() < view.fitness.reached_viewers
               ? Flaw::kLostViewers
               : Flaw::kNone;
  }
  if (view.registrar.up_since(view.now) == kNever) return Flaw::kNoEtcd;
  if (!view.fitness.has_room || view.fitness.disk_hangs) return Flaw::kNoRoom;
  if (!knows_past_) return Flaw::kUnknownPast;
  if (!view.fitness.caught_up || lacks_confirmed_) return Flaw::kBehind;
  if (drops_tickets(view)) return Flaw::kDropsTickets;
  const auto asks_other = [&](const Partner& each) {
    return each.state.acts() && each.state.gate != state_.gate;
  };
  if (view.find(asks_other) != nullptr) return Flaw::kOtherTickets;
  if (!view.fitness.has_clock) return Flaw::kNoClock;
  if (!detector_.reaches_audience()) return Flaw::kOutOfReach;
  if (!state_.has_input) return Flaw::kNoInput;
  return view.fitness.gets_copies ? Flaw::kNone : Flaw::kNoCopies;
}

void Election::stand_by(const View& view) {
  const Record& record = view.registrar.record();
  if (record.holder == self_ && record.term > state_.term && record.term == state_.highest_term) {
    return win(view.now, record.term);
  }
  if (accepted_ == state_.highest_term && accepted_ > state_.term) {
    appointed_ = true;
    return win(view.now, accepted_);
  }
  // One that has won may not know it yet.
  const Partner* holder = view.find([&](const Partner& each) {
    return is_in_office(each.state) ? each.state.term >= record.term
                                    : each.id == record.holder && each.state.term < record.term;
  });
  detector_.watch(view, holder);
  if (end_.bars_election(view.fitness)) return;

  if (!view.fitness.has_clock || view.fitness.is_spent ||
      view.registrar.up_since(view.now) > view.now - kSettle)
    return;
  stands_ = asked(view.now, Request::kForce) ||
            (holder != nullptr ? detector_.should_replace(view, *holder, find_flaw(view))
                               : may_act(view) && detector_.should_fill_vacancy(view, is_fit(view.fitness)));
  gives_way_ = !stands_ && holder == nullptr && is_fit(view.fitness) && detector_.awaits_catch_up(view);
  if (stands_ && next_term() <= view.fitness.noted_term) stand(view, holder);
}

void Election::stand(const View& view, const Partner* holder) {
  const Record& record = view.registrar.record();
  candidacy_.term = next_term();
  candidacy_.replaced = state_.highest_term;
  candidacy_.fenced = record.term == candidacy_.replaced && record.alone_from == 0;
  candidacy_.undated = candidacy_.replaced > dated_term_;
  candidacy_.owed_end = view.fitness.wants_end ? std::nullopt : find_owed_end(record, view.fitness);
  candidacy_.accounted = record.term == candidacy_.replaced && record.ended &&
                         record.ending != Ending::kUnseen && !candidacy_.owed_end;
  candidacy_.ended_at = candidacy_.accounted ? record.published.number : record.ended_at;
  filling_vacancy_ = holder == nullptr;
  ordered_ = asked(view.now, Request::kForce);
  const Head& head = state_.head;
  const bool follows_event = record.event != 0 && record.event < head.event;
  const bool begins_event = !view.fitness.wants_end &&
                            (record.ended || follows_event ||
                             (!view.fitness.inside_event && record.published.number <= state_.stored.number));
  first_term_ = begins_event ? next_term() : record.first_term;
  candidacy_.follows_order = candidacy_.owed_end || (follows_event && record.event <= head.ended) ||
                             (begins_event && record.ended && !record.by_input);
  // etcd may carry out a write long after it has timed out, and the organizer must know what happens now.
  appointed_ = ordered_;
  if (ordered_) {
    win(view.now, next_term());
    enter_term(view.now, state_.term);
  } else if (holder != nullptr && holder->state.successor == self_) {
    state_.accepts = accepted_ = next_term();
  } else {
    claim(view, next_term());
  }
}

void Election::win(Instant now, Term term) {
  state_.role = Role::kElected;
  state_.term = term;
  state_.last = state_.heir = 0;
  elected_at_ = now;
}

// To ask for leave with the term saves a second write.
void Election::claim(const View& view, Term term) {
  Servers without = 0;
  for (const Partner& each : view.partners) {
    if (!each.alive(view.now) || !could_confirm(each)) without |= server_of(each, view.partners, rank_.index);
  }
  const bool aided = view.find(could_confirm) != nullptr;
  propose(view, term, aided ? 0 : state_.stored.number + 1, without);
}

void Election::await_predecessor(const View& view) {
  // Since we stood, our disk may have filled, or the predecessor may have published what we lack. Then the
  // record lapses, unless we are fit again before.
  if (!ordered_ && !may_act(view)) {
    state_.role = Role::kStandby;
    return;
  }
  const Record& record = view.registrar.record();
  if (appointed_ && record.term < state_.term && state_.term == state_.highest_term) {
    candidacy_.fenced = record.term == candidacy_.replaced && record.alone_from == 0;
    claim(view, state_.term);
  }
  // After a freeze or an outage, our win may be long past.
  if (view.registrar.asked() < thawed_ || (view.registrar.up_since(view.now) == kNever && !appointed_))
    return;
  const Partner* predecessor = view.find([&](const Partner& each) {
    return candidacy_.replaced != 0 && each.state.term == candidacy_.replaced;
  });
  // Our fitness rests on what the partners say, and one that has not answered since we won may be gone.
  const auto is_unheard = [&](const Partner& each) { return each.answered < elected_at_; };
  if (view.find(is_unheard) != nullptr) return;
  const bool stopped = predecessor != nullptr && predecessor->state.last != 0;
  if (predecessor != nullptr && !stopped) {
    // Its last segments have to pass two disks, which may be slow.
    const bool hands_over = predecessor->state.role == Role::kDeposed && !filling_vacancy_;
    if (view.now - elected_at_ < (hands_over ? 3 * kSilence : kSilence)) return;
  }
  // One that has come back from a silence has left a gap, which viewers must not wait for.
  const bool seamless = stopped && predecessor->state.heir == state_.term && !filling_vacancy_;
  takeover_ = candidacy_;
  takeover_->term = state_.term;
  takeover_->predecessor_heard = predecessor != nullptr ? view.now : detector_.holder_heard();
  takeover_->fenced = candidacy_.fenced && record.term == state_.term;
  if (seamless) takeover_->after = predecessor->state.last;
  if (seamless) takeover_->numbered_in = predecessor->state.numbered_in;
  state_.role = Role::kActing;
  clearance_.begin_term(record, state_, view.partners);
}

// The holder may be publishing without us, through a third server. Only that one can stop it, and has all.
bool Election::lacks_what_others_confirmed(const View& view) const {
  const Record& record = view.registrar.record();
  if ((record.without & server_of(rank_.index)) == 0 || record.alone_from != 0 || record.ended) return false;
  return view.find([&](const Partner& each) {
    return (record.without & server_of(each, view.partners, rank_.index)) == 0 &&
           (each.state.acts() || each.state.stored.number <= state_.stored.number);
  }) == nullptr;
}

void Election::act(const View& view) {
  const Record& record = view.registrar.record();
  // Two hold one term only if they disagree on their ranks. Then etcd decides, or else their ids.
  const auto outranks = [&](const Partner& each) {
    return each.state.acts() && each.state.term == state_.term && each.id > self_;
  };
  if (state_.highest_term > state_.term || (record.term == state_.term && record.holder != self_) ||
      view.find(outranks) != nullptr) {
    state_.role = Role::kDeposed;
    return;
  }
  if (asked(view.now, Request::kForce)) clearance_.order_on();
  clearance_.advance(view.now, state_, record, view.partners);
  // A lower term is an etcd that has come back with an old or empty disk.
  if (record.term < state_.term || ((view.fitness.wants_end || state_.is_ending) && !record.ended) ||
      view.now - view.registrar.unchanged_since() >= kRenewalPeriod ||
      record.without != clearance_.without() || clearance_.asks_leave())
    propose(view, state_.term, clearance_.alone_from(), clearance_.without());
  hand_over(view);
}

void Election::hand_over(const View& view) {
  const Partner* successor = view.find([&](const Partner& each) {
    return each.state.ready() && (each.state.wants_office || asked(view.now, Request::kHandOver));
  });
  if (successor == nullptr) return;
  state_.successor = successor->id;
  named_successor_ = view.now;
  if (successor->state.accepts <= state_.term) return;
  enter_term(view.now, successor->state.accepts);
  state_.role = Role::kDeposed;
  proposal_.reset();
}

// A partner that misses the end would go on with what its encoder still sends, or may have replaced us long
// ago. But it cannot be elected without reading the record.
void Election::secure_end(const View& view) {
  const Record& record = view.registrar.record();
  if (state_.role == Role::kStandby && !proposal_) proposal_ = end_.proposal(view);
  if (state_.role == Role::kEnded && record.term == state_.term && record.ending != Ending::kStored)
    propose(view, state_.term, record.alone_from, record.without);
  if (state_.role != Role::kActing) return;
  const auto knows = [&](const Partner& each) {
    const EventNumber event = state_.head.event;
    return (each.state.wants_end && each.serves(event)) || (event != 0 && each.state.head.ended >= event);
  };
  const bool no_etcd = view.registrar.up_since(view.now) == kNever;
  end_is_safe_ =
      end_is_safe_ || end_.is_in_etcd() || std::ranges::all_of(view.partners, knows) ||
      (no_etcd && ((clearance_.alone() && view.fitness.wants_end) || asked(view.now, Request::kForce)));
  state_.withholds = state_.withholds || (no_etcd && !end_is_safe_);
}

void Election::propose(const View& view, Term term, SegmentId alone_from, Servers without) {
  const Record& record = view.registrar.record();
  const bool ends = view.fitness.wants_end || state_.is_ending || state_.role == Role::kEnded;
  proposal_ = {term,
               self_,
               record.published,
               detector_.reaches_audience() && !view.fitness.disk_hangs,
               record.revision,
               alone_from,
               ends,
               without,
               first_term_,
               record.term == term && record.ended ? record.by_input : ends && !view.fitness.end_is_ordered,
               state_.gate != 0,
               state_.role == Role::kEnded ? Ending::kStored : Ending::kSeen,
               candidacy_.ended_at,
               end_.ordered_at(),
               state_.head.event};
  proposal_->published.add(state_.stored);
  if (!ends && candidacy_.owed_end && proposal_->published.number <= candidacy_.owed_end->last)
    proposal_->end_time = candidacy_.owed_end->time;
}

}  // namespace mixcast::standby
