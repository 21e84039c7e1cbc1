#include "origin/failover/seals.h"

#include <algorithm>

namespace mixcast::standby {
namespace {

// Two losses that are less far apart may have one cause.
constexpr Duration kTogether = 1s;
// An input that has been silent for longer has a gap, even if it goes on.
constexpr Duration kLostInput = 2s;
// For a disk that works again to offer what has waited for it, and for a lag of the copies to show.
constexpr Duration kDiskLag = 2500ms;

Note about(NoteKind kind, Witness segment, Term term) {
  return {.kind = kind,
          .number = segment.number,
          .term = term,
          .time = floor<std::chrono::milliseconds>(segment.born)};
}

Note at_time(NoteKind kind, EventTime time, Term term = 0) {
  return {kind, time.time_since_epoch() / 1ms, term};
}

// A holder that has not said where its event ended may have published all of it after its last write.
bool has_unconfirmed_end(const Record& record) {
  return record.ended && record.ending == Ending::kSeen && record.published.number <= record.ended_at;
}

bool hears_all(const Seals::View& view) {
  return std::ranges::all_of(view.partners, [&](const Partner& each) { return each.alive(view.now); });
}

bool is_blind_in_this_event(const Notes& notes, EventTime clock) {
  const std::vector<Note> blind = notes.unsettled(NoteKind::kBlind);
  return !blind.empty() && std::ranges::none_of(notes.times_of_ends(), [&](EventTime end) {
    return EventTime{blind.back().number * 1ms} <= end && end + 1ms <= clock;
  });
}

// All servers are level. But a disk that is younger than a doubt cannot tell what its server did then. Unless
// etcd has, the time until that disk came stays in doubt for good.
void settle(const Seals::View& view, Copier& copier) {
  Duration age = view.disk_age;
  for (const Partner& each : view.partners) age = std::min(age, each.state.disk_age);
  const Notes& notes = copier.shelf().notes();
  for (const Note& note : notes.partings()) {
    const EventTime since{note.number * 1ms};
    const auto is_kept = [&](const Note& each) {
      return each.kind == NoteKind::kBlank && each.number == note.number;
    };
    if (since >= *view.clock - kFresh) continue;
    if (note.kind == NoteKind::kApart || note.time != EventTime{} || *view.clock - age <= since ||
        std::ranges::any_of(notes.of_terms, is_kept)) {
      copier.note_term({NoteKind::kMet, note.number});
    } else if (!copier.has_unstored(NoteKind::kBlank)) {
      copier.note_term(about(NoteKind::kBlank, {note.number, *view.clock - age}, 0));
    }
  }
}

// etcd has us as the holder, so nobody is elected unheard from now on. A kMet with a time voids nothing.
void note_office(const Seals::View& view, Copier& copier) {
  const Notes& notes = copier.shelf().notes();
  for (const Note& note : notes.cuts_off()) {
    const auto says_so = [&](const Note& each) {
      return each.kind == NoteKind::kMet && each.number == note.number;
    };
    if (note.time == EventTime{} && !copier.has_unstored(NoteKind::kMet) &&
        std::ranges::none_of(notes.of_terms, says_so))
      copier.note_term(about(NoteKind::kMet, {note.number, *view.clock}, 0));
  }
}

}  // namespace

void Seals::advance(const View& view) {
  watch_disks(view);
  if (view.clock) watch_restart(view);
  if (view.clock) watch_contact(view);
  if (view.clock) watch_input(view);
  if (view.clock) watch_partners(view);
  if (!copier_.has_unstored(NoteKind::kSeen)) note_lacking(view);
  if (copier_.has_unstored_notes()) return;
  seal_ended(view.own);
  for (const Partner& each : view.partners) seal_ended(each.state);
  if (!copier_.shelf().stocked()) return;
  seal_past_terms(view);
  regain_sight(view);
}

// Between events, a wiped etcd looks like a first start, but not to a partner.
void Seals::check_sight(const View& view) {
  const Shelf& shelf = copier_.shelf();
  if (view.clock && view.registrar.asked() != kLongAgo && !shelf.inside_event() &&
      view.registrar.record().term < std::max<Term>(shelf.stored_term(), 1) && !hears_all(view) &&
      !is_blind_in_this_event(notes(), *view.clock) && !copier_.has_unstored(NoteKind::kBlind))
    copier_.note_term(at_time(NoteKind::kBlind, *view.clock));
}

// A kBlind note that belongs to a kCutOff is settled with that.
void Seals::regain_sight(const View& view) {
  if (!hears_all(view) || view.completeness.incomplete()) return;
  for (const Note& note : notes().unsettled(NoteKind::kBlind)) {
    if (!notes().of_terms.contains({NoteKind::kCutOff, note.number}))
      copier_.note_term({NoteKind::kMet, note.number});
  }
}

void Seals::note_forgetting(EventTime since) {
  const Note doubt = note_cut_off(since);
  if (notes().is_blind()) copier_.note_term({NoteKind::kBlind, doubt.number});
}

void Seals::prepare(Term term) {
  if (!is_prepared(term)) only_prepared_.insert(term);
  copier_.note_term(began(term));
}

// A term that follows an end can have published only in the next event.
void Seals::open(Term term, Witness known, bool fenced) {
  if (notes().ends.contains(known.number)) ++known.number;
  copier_.note_term(about(NoteKind::kOpen, known, term));
  if (!fenced) copier_.note_term({NoteKind::kLeave, known.number, term});
  // That term's winner may have died before it could note the one before.
  const Term earlier = copier_.shelf().stored_term();
  if (earlier != 0 && earlier < term && copier_.shelf().inside_event() &&
      !notes().find(NoteKind::kOpen, earlier) && !notes().find(NoteKind::kSeal, earlier))
    open(earlier, known, false);
}

// One note shows a stretch that is lacking, however far its run grows.
void Seals::note_seen(Witness segment, Term term) {
  const Numbers& taken = copier_.shelf().taken();
  if (!copier_.shelf().lacks(segment.number)) return;
  const auto shows_it = [&](const Note& each) {
    const auto [low, high] = std::minmax(each.number, segment.number);
    return each.kind == NoteKind::kSeen && each.term == term && copier_.shelf().lacks(each.number) &&
           !is_new_term(low, high) && !intersects(taken, from_to(low, high));
  };
  if (std::ranges::none_of(notes().of_terms, shows_it))
    copier_.note_term(about(NoteKind::kSeen, segment, term));
}

// A settled note stays so, and a new doubt about the same time needs a name of its own.
Note Seals::note_cut_off(EventTime since, EventTime until) {
  Note note = at_time(NoteKind::kCutOff, since);
  note.time = floor<std::chrono::milliseconds>(until);
  while (notes().of_terms.contains({NoteKind::kMet, note.number})) ++note.number;
  copier_.note_term(note);
  return note;
}

void Seals::note_once(const Note& note) {
  if (!notes().find(note.kind, note.term)) copier_.note_term(note);
}

void Seals::seal_ended(const State& state) {
  if (state.acts() && state.heir == state.term)
    note_once({NoteKind::kSeal, 0, state.term});  // See Member::leave_unused_term().
  if (state.role != Role::kEnded) return;
  note_once({NoteKind::kSeal, state.last, state.term});
  if (state.ended != EventTime{}) copier_.note_term(at_time(NoteKind::kTime, state.ended));
}

void Seals::seal_past_terms(const View& view) {
  const State& own = view.own;
  for (const Note& note : notes().of_terms) {
    if (note.term >= own.highest_term || (note.term == own.term && own.role != Role::kStandby)) continue;
    const bool is_unused = only_prepared_.contains(note.term);
    if (note == began(note.term) && !is_unused && !notes().find(NoteKind::kSeal, note.term)) {
      Witness last = copier_.shelf().last_of(note.term);
      // After a restart, only that note shows that we never stood. The segments may be copies.
      if (notes().find(NoteKind::kOver, note.term)) continue;
      // The disk may know that it has lost the term's last segments.
      for (const SegmentId number : notes().reached) {
        if (number > last.number && !contains(copier_.shelf().held(), number)) last = {number};
      }
      copier_.note_term(about(NoteKind::kSeal, last, note.term));
    }
    const bool is_lost = note.kind == NoteKind::kOpen && rank_.owns(note.term) && !is_prepared(note.term);
    if ((is_unused || is_lost) && view.clock) note_once(at_time(NoteKind::kOver, *view.clock, note.term));
  }
}

// What a running origin has stored in the last second is on its way.
void Seals::note_lacking(const View& view) {
  for (std::size_t i = 0; const Partner& partner : view.partners) {
    const State& state = partner.state;
    for (const auto& stretch : copier_.lacking_from(i++)) note_seen({last(stretch)}, state.highest_term);
    const Witness newest{state.stored.number, state.stored.born};
    if (!state.acts() && !copier_.is_level_with(view.now, i - 1)) note_seen(newest, state.term);
    // The last word of a partner that has stopped shows how far its input had come.
    auto& [number, since] = last_words_[partner.address];
    if (std::exchange(number, newest.number) != newest.number) since = view.now;
    if (!(partner.alive(view.now) && state.acts()) && view.now - since >= kSilence &&
        copier_.shelf().lacks(number))
      copier_.note_term(about(NoteKind::kSeen, newest, state.term));
  }
  if (!view.completeness.lags()) return;
  const Witness newest = view.completeness.known();
  const Term term = view.own.acts() ? 0 : view.own.highest_term;
  note_seen(newest, term);
  // A backlog that has all come is written in parts, and the first of them settles the earlier notes.
  const bool is_unwritten =
      !copier_.shelf().lacks(newest.number) && newest.number > copier_.shelf().stored().number;
  if (is_unwritten && newest.born > noted_backlog_ + kFresh) {
    noted_backlog_ = newest.born;
    copier_.note_term(about(NoteKind::kSeen, newest, term));
  }
}

// etcd may have been rolled back while we were down, and would not show it.
void Seals::watch_restart(const View& view) {
  const auto is_alive = [&](const Partner& each) { return each.alive(view.now); };
  if (hears_all(view)) down_since_.reset();
  for (std::size_t i = 0; const Partner& each : view.partners) {
    if (copier_.is_level_with(view.now, i++) && is_alive(each) && each.state.acts()) down_since_.reset();
  }
  // As short a silence is no doubt for an origin that keeps running either.
  const Instant up = view.registrar.up_since(view.now);
  if (down_since_ && up != kNever && *view.clock - (view.now - up) <= *down_since_ + 2 * kRenewalPeriod)
    down_since_.reset();
  if (!down_since_ || !view.own.acts()) return;
  note_cut_off(*down_since_, std::max(*down_since_, *view.clock));
  down_since_.reset();
}

// A disk that hangs offers nothing, and so passes for level. It shows that it works by storing the doubt.
void Seals::watch_disks(const View& view) {
  if (copier_.has_unstored(NoteKind::kCutOff) || copier_.has_unstored(NoteKind::kApart) ||
      (!view.input_is_copied && view.now - unwritten_ < kDiskLag) ||
      !std::ranges::all_of(notes().partings(), std::bind_front(&Copier::partners_have_stored, &copier_)))
    unwritten_ = view.now;
}

// Notes that a partner has input which our stream lacks, where its spool cannot show that.
void Seals::watch_input(const View& view) {
  const State& own = view.own;
  const auto is_fed = [&](const Partner& each) {
    return each.state.has_input && !each.state.wants_end && each.serves(own.head.event);
  };
  if (own.rests || own.is_ending || own.input_silence < kLostInput) return;

  const Instant last_input = view.now - own.input_silence;
  // A standby that is fit takes over sooner.
  const auto goes_on = [&](const Partner& each) {
    return is_fed(each) &&
           (own.role == Role::kActing ? each.state.input_span >= kLostInput
                                      : each.state.acts() && each.state.flaw == Flaw::kNoRoom);
  };
  if (*view.clock - copier_.shelf().stored().born >= kLostInput &&
      find_alive(view.now, view.partners, goes_on) != nullptr &&
      std::exchange(noted_gap_, last_input) != last_input)
    note_cut_off(*view.clock - kLostInput);

  if (own.role != Role::kActing) return;
  // A network that parts may leave the encoder with the standby, and etcd with us. If our input went on after
  // that standby's last word, the encoder has stopped.
  for (const Partner& each : view.partners) {
    if (each.alive(view.now) || each.state.role != Role::kStandby || !is_fed(each) ||
        each.state.input_silence >= kSilence / 2 || each.answered <= noted_parting_ ||
        std::chrono::abs(last_input - each.answered) > kTogether)
      continue;
    noted_parting_ = each.answered;
    note_cut_off(*view.clock - own.input_silence);
  }
}

void Seals::watch_copies(const View& view) {
  for (std::size_t i = 0; const Partner& each : view.partners) {
    Contact& contact = contacts_.try_emplace(each.address, Contact{view.now}).first->second;
    const bool stores = each.state.stored.born >= copier_.shelf().stored().born - kTogether;
    if (copier_.is_level_with(view.now, i++) && stores) contact = {view.now, view.now};
  }
}

// A partner that is silent may be cut off, and still have the encoder. So may one whose heartbeats come while
// its disk hangs, or its copies do not.
void Seals::watch_partners(const View& view) {
  watch_copies(view);
  if (view.own.role != Role::kActing || copier_.has_unstored(NoteKind::kApart) ||
      !notes().unsettled(NoteKind::kApart).empty())
    return;
  const Shelf& shelf = copier_.shelf();
  // An earlier process may have met the partner since the stream stopped.
  const auto last =
      notes().of_terms.lower_bound(at_time(NoteKind::kApart, shelf.stored().born - 2 * kLostInput));
  const bool was_judged = last != notes().of_terms.end() && last->kind == NoteKind::kApart;
  for (const Partner& each : view.partners) {
    Contact& contact = contacts_.at(each.address);
    const bool is_heard = each.alive(view.now) && contact.awaited >= view.now - kTogether;
    if (is_heard || (each.state.wants_end && each.serves(view.own.head.event))) continue;
    // A disk that is only full stores the doubt, and so settles it. Once is enough.
    if (each.alive(view.now)) contact.awaited = kNever;
    const Instant heard = each.alive(view.now) ? contact.copied : each.answered;
    EventTime since = shelf.inside_event() && !was_judged ? shelf.stored().born : *view.clock;
    // If it had input at its last word, ours may have stopped a moment before.
    if (heard != kLongAgo)
      since = *view.clock - (view.now - heard) - (each.state.input_silence < kSilence / 2 ? kLostInput : 0s);
    Note note = at_time(NoteKind::kApart, since);
    while (notes().of_terms.contains({NoteKind::kMet, note.number})) --note.number;
    copier_.note_term(note);
  }
}

bool Seals::awaits_input(Instant now) const {
  return now - unwritten_ < kDiskLag && !notes().partings().empty();
}

// etcd tells of every election, unless it has been wiped or rolled back. Then only the partners can.
void Seals::watch_contact(const View& view) {
  const Record& record = view.registrar.record();
  const Instant asked = view.registrar.asked();
  if (asked == kLongAgo) return;
  const Shelf& shelf = copier_.shelf();
  const Instant before = std::exchange(confirmed_, asked);
  const EventTime since = revision_ ? *view.clock - (view.now - before) : shelf.stored().born;
  const bool has_forgotten =
      revision_ ? record.revision < *revision_ : record.term < shelf.stored_term() && shelf.inside_event();
  if (!revision_ && has_unconfirmed_end(record) && !rank_.owns(record.term))
    copier_.note_term(at_time(NoteKind::kCutOff, *view.clock));
  revision_ = record.revision;

  const auto is_alive = [&](const Partner& each) { return each.alive(view.now); };
  const bool is_silent = view.now - asked > (view.ends ? kSilence : 2 * kRenewalPeriod);
  const bool is_alone = std::ranges::none_of(view.partners, is_alive);
  if (has_forgotten) {
    until_etcd_answers_.reset();
    note_forgetting(since);
  } else if (until_etcd_answers_) {
    // A rollback to what we last saw does not show, so etcd's answer only ends the time in doubt.
    const Note doubt = *until_etcd_answers_;
    const bool partner_settled_it = notes().of_terms.contains({NoteKind::kMet, doubt.number});
    if (!is_silent && record.term <= view.own.term) {
      note_cut_off(EventTime{(doubt.number + 1) * 1ms}, *view.clock);
      copier_.note_term({NoteKind::kMet, doubt.number});
    }
    if (!is_silent || (partner_settled_it && is_alone)) until_etcd_answers_.reset();
  } else if (view.own.acts() && is_silent && !hears_all(view)) {
    until_etcd_answers_ = note_cut_off(since);
  }
  if (view.own.role == Role::kDeposed && is_alone && notes().cuts_off().empty() &&
      !copier_.has_unstored(NoteKind::kCutOff))
    note_cut_off(since);
  if (view.own.role == Role::kActing && !is_silent && record.term == view.own.term)
    note_office(view, copier_);
  if (!view.completeness.is_level_with_all() || awaits_input(view.now)) return;
  until_etcd_answers_.reset();
  settle(view, copier_);
}

}  // namespace mixcast::standby
