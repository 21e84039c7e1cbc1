#include "origin/failover/election.h"

#include "origin/failover/reserve.h"

namespace mixcast::standby {
namespace {

// An encoder is lost to one member if the other has had input for this long, and it has had none.
constexpr Duration kEncoderSilence = 600ms;
// The end of a partner's input ends the event only for a member whose own has been silent for this long.
constexpr Duration kLongestHiccup = 10s;
constexpr Duration kHeadStart = 1s;
// Two inputs that began at the same keyframe differ by less.
constexpr Duration kSameSpan = 200ms;
// After an outage that may have been our own, heartbeats get time to come back too.
constexpr Duration kSettle = 4 * kHeartbeatPeriod;
// Longer than a small audience's time between two calls to a tracker.
constexpr Duration kAudienceSilence = 3s;
// An origin that has had no viewer yet gets this long to be found by those who call a standby.
constexpr Duration kFirstViewer = 5s;
// A line that has been steady for less may fall silent by itself.
constexpr Duration kSteady = 1s;
constexpr Duration kLongestLoss = 2s;
constexpr Duration kEndDoubt = 2s;    // To read the input that has queued up in a pause.
constexpr Duration kNoViewer = 1min;  // The longest silence that a heartbeat tells.
// What is born later than this after an End may be the next show.
constexpr Duration kLastInput = 2s;

bool is_in_office(const State& state) { return state.acts() || state.role == Role::kEnded; }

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

}  // namespace

Election::Election(Instant now, MemberId self, Rank rank, bool even_if_unfit)
    : self_(self),
      rank_(rank),
      even_if_unfit_(even_if_unfit),
      state_{.rank = rank.index, .servers = rank.count},
      advanced_(now),
      watching_since_(now) {}

void Election::advance(Instant now, const Registrar& registrar, std::span<const Partner> partners,
                       const Fitness& fitness) {
  const View view{now, registrar, partners, fitness};
  observe(view);
  proposal_.reset();
  state_.successor = {};
  state_.accepts = 0;
  stands_ = gives_way_ = false;
  if (state_.role == Role::kStandby) stand_by(view);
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
  if (state_.role == Role::kElected) return filling_vacancy_ ? 0 : replaced_;
  return proposal_ && proposal_->term > state_.highest_term && filling_vacancy_ ? 0 : state_.highest_term;
}

std::optional<Takeover> Election::missed_takeover() const {
  if (state_.role != Role::kStandby || !filling_vacancy_ || stood_for_ > state_.highest_term)
    return std::nullopt;
  return Takeover{.term = stood_for_, .replaced = replaced_, .fenced = fenced_, .accounted = accounted_};
}

void Election::end_event(SegmentId last, EventTime time) {
  state_.role = Role::kEnded;
  state_.ended = time;
  state_.last = last;
}

void Election::observe(const View& view) {
  const auto& [now, registrar, partners, fitness] = view;
  if (now - std::exchange(advanced_, now) > kSilence / 2) thawed_ = watching_since_ = now;

  Term highest = std::max({state_.highest_term, registrar.record().term, fitness.highest_term});
  for (const Partner& each : partners) highest = std::max(highest, each.state.highest_term);
  if (highest != state_.highest_term) enter_term(now, highest);

  const auto is_behind = [](const Partner& each) { return each.state.flaw == Flaw::kBehind; };
  if (find_alive(now, partners, is_behind) != nullptr) partner_behind_ = now;

  if (std::exchange(state_.stored, fitness.stored) != fitness.stored) stored_at_ = now;
  state_.gate = fitness.gate;
  state_.input_span = fitness.input_span;
  state_.input_silence = now - fitness.last_input;
  state_.has_input = !fitness.input_ended && state_.input_silence <= kEncoderSilence;
  state_.expects_input =
      !fitness.input_ended && (state_.input_silence < kLongestHiccup || now - thawed_ < kEndDoubt);
  input_since_ = state_.has_input ? std::min(input_since_, now) : kNever;
  audience_since_ =
      now - fitness.reached_audience < kAudienceSilence ? std::min(audience_since_, now) : kNever;
  state_.viewer_silence = std::min<Duration>(now - fitness.reached_viewers, kNoViewer);
  state_.is_wanted = state_.role == Role::kActing && fitness.has_viewers_elsewhere;
  if (state_.is_wanted && (state_.viewer_silence == kNoViewer || fitness.lost_viewers)) missed_viewers_ = now;
  const auto is_wanted = [](const Partner& each) { return each.state.is_wanted; };
  wanted_since_ = find_alive(now, partners, is_wanted) != nullptr ? std::min(wanted_since_, now) : kNever;
  viewers_since_ = state_.viewer_silence < kAudienceSilence ? std::min(viewers_since_, now) : kNever;

  // A record that lacks even our own term has been wiped or rolled back.
  const Record& record = registrar.record();
  const auto was_heard = [](const Partner& each) { return each.answered != kLongAgo; };
  knows_past_ = knows_past_ || (record.term != 0 && record.term >= fitness.highest_term) ||
                !fitness.inside_event || std::ranges::any_of(partners, was_heard);

  if (fitness.wants_end && !wished_in_) wished_in_ = highest;
  if (fitness.end_is_ordered && ordered_at_ == EventTime{})
    ordered_at_ = floor<std::chrono::milliseconds>(fitness.clock);
  is_outlived_ = is_outlived_ || (wished_in_ && record.first_term > *wished_in_ && record.holder != self_);
  missed_end_ = missed_end_ || is_outlived_;
  lacks_confirmed_ = lacks_what_others_confirmed(view);

  saw_event_run_ = saw_event_run_ || (registrar.asked() != kLongAgo && !record.ended);
  // The holder may have ended with its input while we were away. Ours shows in a moment whether it goes on.
  const bool doubts_end =
      saw_event_run_ && record.by_input && state_.role == Role::kStandby && !fitness.input_ended;
  doubting_since_ = doubts_end ? std::max(std::min(doubting_since_, now), thawed_) : kNever;
  if (doubts_end && now - doubting_since_ > kEndDoubt && state_.has_input) saw_event_run_ = false;
  if (saw_event_run_ && record.ended && record.term == highest &&
      (!doubts_end || (now - doubting_since_ > kEndDoubt && !state_.expects_input)) &&
      !std::exchange(end_is_in_etcd_, true))
    missed_end_ = missed_end_ || !fitness.wants_end;
  // One that wants the end finishes it only for a holder that has failed to.
  missed_end_ = missed_end_ || (end_is_in_etcd_ && record.ending == Ending::kStored);
}

void Election::enter_term(Instant now, Term term) {
  state_.highest_term = term;
  watching_since_ = now;
  line_is_lossy_ = false;
  knows_holder_ = now - named_successor_ < kSilence;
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

Flaw Election::find_flaw(const View& view) const {
  if (state_.role != Role::kStandby) {
    if (view.fitness.disk_hangs) return Flaw::kNoRoom;
    if (audience_since_ == kNever) return Flaw::kOutOfReach;
    // Neighbors that are sent nothing say little.
    return view.fitness.lost_viewers && input_since_ < view.fitness.reached_viewers ? Flaw::kLostViewers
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
  if (find_alive(view.now, view.partners, asks_other) != nullptr) return Flaw::kOtherTickets;
  if (!view.fitness.has_clock) return Flaw::kNoClock;
  if (audience_since_ == kNever) return Flaw::kOutOfReach;
  if (input_since_ == kNever) return Flaw::kNoInput;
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
  const Partner* holder = find_alive(view.now, view.partners, [&](const Partner& each) {
    return is_in_office(each.state) ? each.state.term >= record.term
                                    : each.id == record.holder && each.state.term < record.term;
  });
  watch_holder(view, holder);
  if (missed_end_ || doubting_since_ != kNever) return;

  if (!view.fitness.has_clock || view.fitness.is_spent ||
      view.registrar.up_since(view.now) > view.now - kSettle)
    return;
  stands_ = asked(view.now, Request::kForce) ||
            (holder != nullptr ? should_replace(view, *holder) : should_fill_vacancy(view));
  gives_way_ = !stands_ && holder == nullptr && is_fit(view.fitness) && awaits_catch_up(view);
  if (!stands_ || next_term() > view.fitness.noted_term) return;
  stood_for_ = next_term();
  replaced_ = state_.highest_term;
  fenced_ = record.term == replaced_ && record.alone_from == 0;
  owed_end_ = view.fitness.wants_end ? std::nullopt : find_owed_end(record, view.fitness);
  accounted_ = record.term == replaced_ && record.ended && record.ending != Ending::kUnseen && !owed_end_;
  ended_at_ = accounted_ ? record.published.number : record.ended_at;
  filling_vacancy_ = holder == nullptr;
  ordered_ = asked(view.now, Request::kForce);
  const bool begins_event =
      !view.fitness.wants_end &&
      (record.ended || (!view.fitness.inside_event && record.published.number <= state_.stored.number));
  first_term_ = begins_event ? next_term() : record.first_term;
  follows_order_ = owed_end_ || (begins_event && record.ended && !record.by_input);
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
  const bool aided = find_alive(view.now, view.partners, could_confirm) != nullptr;
  propose(view, term, aided ? 0 : state_.stored.number + 1, without);
}

void Election::watch_holder(const View& view, const Partner* holder) {
  if (holder != nullptr) {
    holder_heard_ = holder->answered;
    line_is_lossy_ = holder->answered - holder->steady_since < kSteady;
    knows_holder_ = knows_holder_ || holder->answered >= watching_since_;
  }
  const Instant quiet_from = std::max(holder_heard_, watching_since_) + kSilence / 2;
  if (witnessed_ < quiet_from)
    witnessed_ = view.fitness.reached_audience >= quiet_from ? view.fitness.reached_audience : kLongAgo;
  misses_holder_ = view.now > quiet_from && (knows_holder_ || view.registrar.lapsed());
}

bool Election::should_replace(const View& view, const Partner& holder) const {
  if (holder.state.role != Role::kActing) return false;
  // It may be publishing input that only it has. That is over when the copies stop, or reach our own input.
  if (!view.fitness.input_is_seamless && view.now - std::max(watching_since_, stored_at_) < kEncoderSilence)
    return false;
  const Flaw flaw = find_flaw(view);
  if (holder.state.successor == self_ && flaw == Flaw::kNone) return true;
  // The rest of an input that has ended is still to be published.
  if (flaw == Flaw::kNoInput && view.fitness.input_ended) return holder.state.flaw == Flaw::kNoRoom;
  if (flaw != Flaw::kNone && flaw != Flaw::kNoCopies) return false;
  const bool lost_encoder =
      std::min(holder.state.input_silence, view.now - input_since_) > kEncoderSilence + state_.input_silence;
  return lost_encoder || holder.state.flaw == Flaw::kNoRoom ||
         (holder.state.flaw == Flaw::kOutOfReach && has_audience(view.now)) ||
         has_its_viewers(view, holder.state);
}

// Whether viewers answer us, and not the holder.
bool Election::has_its_viewers(const View& view, const State& holder) const {
  // Without a tracker of our own, only a try shows whether they can reach us.
  const bool may_try = holder.is_wanted && view.now - missed_viewers_ > kNoViewer;
  if (holder.flaw == Flaw::kLostViewers)
    return may_try || holder.viewer_silence > state_.viewer_silence + kSilence;
  if (may_try && holder.viewer_silence >= kNoViewer &&
      std::max(wanted_since_, watching_since_) < view.now - kFirstViewer)
    return true;
  return viewers_since_ != kNever &&
         std::min(holder.viewer_silence, view.now - std::max(viewers_since_, watching_since_)) >
             kFirstViewer + state_.viewer_silence;
}

bool Election::should_fill_vacancy(const View& view) const {
  // Others cannot use their head start while etcd is away.
  const Instant vacant = std::max(holder_heard_, watching_since_) + kSilence;
  return (is_fit(view.fitness) || even_if_unfit_) && !drops_tickets(view) && holder_is_gone(view) &&
         view.now - std::max(vacant, view.registrar.up_since(view.now)) >= head_start_of_others(view);
}

// Where nobody acts, those go first who can save more of the show.
Duration Election::head_start_of_others(const View& view) const {
  if (!is_fit(view.fitness) && find_alive(view.now, view.partners, [](const Partner&) { return true; }))
    return 4 * kHeadStart;
  if (awaits_catch_up(view)) return Reserve::kLongestKept;
  if (partner_has_more_input(view)) return 3 * kHeadStart;
  return input_since_ == kNever ? kHeadStart : 0ms;
}

// Input that came while we were down is lost, unless its holder catches up from us and takes over.
bool Election::partner_has_more_input(const View& view) const {
  const auto has_more = [&](const Partner& each) {
    return each.state.flaw != Flaw::kNoRoom && each.state.input_span > state_.input_span + kSameSpan;
  };
  return !view.fitness.input_is_seamless && find_alive(view.now, view.partners, has_more) != nullptr;
}

// Catching up takes longer as the archive grows, so such a partner's head start runs from its end.
bool Election::awaits_catch_up(const View& view) const {
  return partner_has_more_input(view) && view.now - partner_behind_ < 3 * kHeadStart;
}

// Silence may be our own line's fault. It counts against the holder only if the audience has answered us
// meanwhile, and two members that reach etcd but not each other must not depose each other by turns. In all
// other cases the holder lives for as long as it renews the record.
bool Election::holder_is_gone(const View& view) const {
  const Record& record = view.registrar.record();
  const bool current = record.term == state_.highest_term;
  if (view.registrar.lapsed() || (current && (record.term == 0 || rank_.owns(record.term)))) return true;
  // Without input we could only take the show off the air.
  if (input_since_ == kNever && !view.fitness.input_ended) return false;
  if (current && !record.reaches_audience && has_audience(view.now) && is_fit(view.fitness)) return true;
  // On such a line the holder must have missed a renewal too, or be silent for longer than loss explains.
  if (line_is_lossy_ && view.now - holder_heard_ < kLongestLoss &&
      view.registrar.asked() - view.registrar.unchanged_since() < 2 * kRenewalPeriod)
    return false;
  const bool witnessed = witnessed_ != kLongAgo && view.now - witnessed_ >= 2 * kHeartbeatPeriod;
  return knows_holder_ && witnessed && audience_since_ != kNever;
}

// For long enough that the holder would have said so, if it had the audience too.
bool Election::has_audience(Instant now) const { return audience_since_ <= now - 3 * kRenewalPeriod; }

void Election::await_predecessor(const View& view) {
  // Since we stood, our disk may have filled, or the predecessor may have published what we lack. Then the
  // record lapses, unless we are fit again before.
  if (!ordered_ && (drops_tickets(view) || !(is_fit(view.fitness) || even_if_unfit_))) {
    state_.role = Role::kStandby;
    return;
  }
  const Record& record = view.registrar.record();
  if (appointed_ && record.term < state_.term && state_.term == state_.highest_term) {
    fenced_ = record.term == replaced_ && record.alone_from == 0;
    claim(view, state_.term);
  }
  // After a freeze or an outage, our win may be long past.
  if (view.registrar.asked() < thawed_ || (view.registrar.up_since(view.now) == kNever && !appointed_))
    return;
  const Partner* predecessor = find_alive(view.now, view.partners, [&](const Partner& each) {
    return replaced_ != 0 && each.state.term == replaced_;
  });
  // Our fitness rests on what the partners say, and one that has not answered since we won may be gone.
  const auto is_unheard = [&](const Partner& each) { return each.answered < elected_at_; };
  if (find_alive(view.now, view.partners, is_unheard) != nullptr) return;
  const bool stopped = predecessor != nullptr && predecessor->state.last != 0;
  if (predecessor != nullptr && !stopped) {
    // Its last segments have to pass two disks, which may be slow.
    const bool hands_over = predecessor->state.role == Role::kDeposed && !filling_vacancy_;
    if (view.now - elected_at_ < (hands_over ? 3 * kSilence : kSilence)) return;
  }
  // One that has come back from a silence has left a gap, which viewers must not wait for.
  const bool seamless = stopped && predecessor->state.heir == state_.term && !filling_vacancy_;
  takeover_ = {state_.term,
               seamless ? std::optional{predecessor->state.last} : std::nullopt,
               predecessor != nullptr ? view.now : holder_heard_,
               replaced_,
               fenced_ && record.term == state_.term,
               accounted_,
               ended_at_,
               follows_order_,
               owed_end_,
               seamless ? predecessor->state.numbered_in : 0};
  state_.role = Role::kActing;
  clearance_.begin_term(record, state_, view.partners);
}

// The holder may be publishing without us, through a third server. Only that one can stop it, and has all.
bool Election::lacks_what_others_confirmed(const View& view) const {
  const Record& record = view.registrar.record();
  if ((record.without & server_of(rank_.index)) == 0 || record.alone_from != 0 || record.ended) return false;
  return find_alive(view.now, view.partners, [&](const Partner& each) {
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
      find_alive(view.now, view.partners, outranks) != nullptr) {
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
  const Partner* successor = find_alive(view.now, view.partners, [&](const Partner& each) {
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
  if (state_.role == Role::kStandby && !proposal_ && !end_is_in_etcd_ && !is_outlived_ && record.term != 0 &&
      !record.ended) {
    proposal_ = record;
    proposal_->ended = true;
    proposal_->ending = Ending::kUnseen;
    proposal_->by_input = !view.fitness.end_is_ordered;
    proposal_->end_time = ordered_at_;
  }
  if (state_.role == Role::kEnded && record.term == state_.term && record.ending != Ending::kStored)
    propose(view, state_.term, record.alone_from, record.without);
  if (state_.role != Role::kActing) return;
  const auto knows = [](const Partner& each) { return each.state.wants_end; };
  const bool no_etcd = view.registrar.up_since(view.now) == kNever;
  end_is_safe_ =
      end_is_safe_ || end_is_in_etcd_ || std::ranges::all_of(view.partners, knows) ||
      (no_etcd && ((clearance_.alone() && view.fitness.wants_end) || asked(view.now, Request::kForce)));
  state_.withholds = state_.withholds || (no_etcd && !end_is_safe_);
}

void Election::propose(const View& view, Term term, SegmentId alone_from, Servers without) {
  const Record& record = view.registrar.record();
  const bool ends = view.fitness.wants_end || state_.is_ending || state_.role == Role::kEnded;
  proposal_ = {term,
               self_,
               record.published,
               audience_since_ != kNever && !view.fitness.disk_hangs,
               record.revision,
               alone_from,
               ends,
               without,
               first_term_,
               record.term == term && record.ended ? record.by_input : ends && !view.fitness.end_is_ordered,
               state_.gate != 0,
               state_.role == Role::kEnded ? Ending::kStored : Ending::kSeen,
               ended_at_,
               ordered_at_};
  proposal_->published.add(state_.stored);
  if (!ends && owed_end_ && proposal_->published.number <= owed_end_->last)
    proposal_->end_time = owed_end_->time;
}

}  // namespace mixcast::standby
