#include "origin/failover/member.h"

#include <ranges>

#include "media/skew.h"
#include "origin/archive/catalog.h"

namespace mixcast::standby {
namespace {

// `mixcast handover` repeats its request, so that it is void soon after the command has given up.
constexpr Duration kRequestLife = 4 * kHeartbeatPeriod;
constexpr Duration kVouchLife = 1500ms;

Rank rank_of(const MemberConfig& config) {
  const auto before =
      std::ranges::count_if(config.partners, [&](const Address& each) { return each < config.address; });
  return {static_cast<Term>(before), static_cast<Term>(config.partners.size() + 1)};
}

}  // namespace

Member::Member(Instant now, const MemberConfig& config, MemberId self)
    : partners_(config.key, self, config.partners),
      election_(now, self, rank_of(config), config.even_if_unfit),
      copier_(config.partners, config.stored, config.notes, config.stored_term),
      detour_(config.key, self),
      seals_(rank_of(config), config.disk, copier_),
      copy_rate_(config.copy_rate),
      disk_since_(config.disk_age ? now - *config.disk_age : kLongAgo),
      last_end_(config.ended) {}

void Member::handle(Instant now, Input input) {
  const auto dispatch = [&]<typename Kind>(Kind& each) {
    if constexpr (std::is_same_v<Kind, EtcdAnswer>) {
      registrar_.handle_answer(now, each.record);
    } else {
      copier_.handle(now, std::move(each));
    }
  };
  std::visit(dispatch, input);
}

void Member::handle_datagram(Instant now, const Datagram& datagram) {
  if (!is_detour(datagram.bytes)) return partners_.handle_datagram(now, datagram);
  if (copier_.shelf().stocked()) detour_.handle_datagram(datagram.bytes, partners_.all());
  while (auto copy = detour_.poll_copy(copier_.shelf().taken())) copier_.take(now, std::move(*copy));
}

std::optional<Transmit> Member::poll_transmit(Instant now, ByteSpan buffer) {
  const auto heartbeat = partners_.poll_transmit(now, buffer);
  return heartbeat ? heartbeat : detour_.poll_transmit(buffer);
}

void Member::advance(Instant now, const Fitness& health) {
  if (const Request request = partners_.take_request(); request != Request::kNone)
    election_.ask(request, now + kRequestLife);
  completeness_.advance(now, registrar_.record(), partners_.all(), copier_, health.cover, health.witnessed);
  if (election_.may_stand()) seals_.check_sight(seals_view(now, health.clock));
  election_.advance(now, registrar_, partners_.all(), complete(now, health));
  remember_words();
  hear_of_end(now);
  note_terms(now, health.clock);
  widen_horizon(now);
  detour_.advance(now, election_.clearance().waiting(), partners_.all());
  is_meeting_ = has_missed_partner() &&
                std::ranges::all_of(partners_.all(), [&](const Partner& each) { return each.alive(now); });
  State told = state();
  told.receipt = receipt(now);
  told.incomplete = incomplete();
  told.match = match_ = health.match;
  told.may_trail = may_trail_ = health.may_trail && state().acts();
  told.numbered_in = health.numbered_in;
  told.disk_age = now - disk_since_;
  told.wants_end = wants_end_;
  told.end_is_ordered = end_is_ordered_ || (told.role == Role::kEnded && !health.input_ended);
  partners_.set_state(told);
}

void Member::leave_unused_term() {
  State told = partners_.own_state();
  told.heir = told.term;
  partners_.set_state(told);
}

Fitness Member::complete(Instant now, Fitness fitness) const {
  const Shelf& shelf = copier_.shelf();
  fitness.has_room = copier_.can_store();
  fitness.caught_up = completeness_.caught_up();
  fitness.gets_copies = gets_copies(now);
  fitness.known = fitness.stored = shelf.stored();
  fitness.known.add({known().number, known().born});
  fitness.last_end = std::max(shelf.notes().last_end(), last_end_);
  fitness.inside_event = shelf.inside_event();
  fitness.wants_end = wants_end_;
  fitness.serving = serving_;
  fitness.rests = rests_;
  fitness.end_is_ordered = end_is_ordered_;
  const Term next = election_.next_term();
  const bool is_noted = (seals_.is_prepared(next) && !copier_.has_unstored(NoteKind::kBlind)) ||
                        (copier_.has_unstored_notes() && !copier_.awaits_note(now));
  fitness.noted_term = is_noted ? next : 0;
  fitness.highest_term = std::max(fitness.highest_term, shelf.stored_term());
  for (const Note& note : shelf.notes().of_terms | std::views::reverse) {
    if (note.term <= std::max(fitness.highest_term, fitness.replaced_term)) break;
    if (note.kind == NoteKind::kOpen) fitness.replaced_term = note.term;
  }
  return fitness;
}

// A disk that lacks a successor's run may have segments in its place that were never published.
void Member::widen_horizon(Instant now) {
  const Clearance& clearance = election_.clearance();
  const Record& record = registrar_.record();
  const Progress stored = copier_.shelf().stored();
  const auto widen = [&](Witness published, EventTime settled) {
    horizon_.published = {std::max(horizon_.published.number, published.number),
                          std::max(horizon_.published.born, published.born)};
    horizon_.settled = std::max(horizon_.settled, settled);
  };
  horizon_.may_lack_event =
      state().role != Role::kActing && (completeness_.incomplete() || !has_heard_since(kLongAgo + 1us));
  if (state().role == Role::kActing) {
    const auto& waiting = clearance.waiting();
    const Witness cleared = waiting.empty()
                                ? Witness{stored.number, stored.born}
                                : Witness{waiting.front().segment.id - 1, waiting.front().segment.born - 1us};
    widen(cleared, clearance.without() == 0 && !completeness_.incomplete() ? cleared.born : EventTime{});
  }
  if (completeness_.incomplete()) return;
  const Partner* primary = find(now, [](const State& each) { return each.acts(); });
  const bool follows = primary != nullptr && primary->state.role == Role::kActing &&
                       primary->state.term == election_.confirmed_term() && !primary->state.withholds &&
                       gets_copies(now);
  if (follows || (primary == nullptr && !state().acts() && completeness_.is_level_with_all()))
    widen({stored.number, stored.born}, stored.born);
  // A successor that lacks a segment publishes its own input in that place, but only as far back as it has
  // that in memory. And it is elected after this record.
  if (contains(copier_.shelf().held(), record.published.number))
    widen(state().acts() ? Witness{} : Witness{record.published.number, record.published.born},
          record.published.born - kLongestKept - kMostSkew);
}

// Only the organizer closes an input that may go on.
void Member::hear_of_end(Instant now) {
  if (election_.end().is_in_etcd() && !wants_end_) {
    wants_end_ = true;
    end_is_ordered_ = !registrar_.record().by_input;
  }
  for (const Partner& each : partners_.all()) {
    if (!each.alive(now) || !each.heard_before_end || !shares_event_with(each)) continue;
    if (each.state.end_is_ordered) wish_end();
    const bool is_current =
        (each.state.is_ending ? each.state.term : each.state.highest_term) == state().highest_term;
    if ((each.state.wants_end || each.state.is_ending) && is_current && !state().expects_input)
      wants_end_ = true;
  }
}

void Member::note_open(const Takeover& takeover) {
  const Shelf& shelf = copier_.shelf();
  const bool is_undated = takeover.undated && takeover.replaced > shelf.stored_term() && shelf.inside_event();
  seals_.open(takeover.replaced, is_undated ? Witness{shelf.notes().last_end()} : known(), takeover.fenced);
}

// Our input is the next event's, so it does not show how far the others' went.
void Member::note_owed_end(const OwedEnd& end, const std::set<Term>& open) {
  for (const Term term : open) {
    if (!state().owns(term)) copier_.note_term({NoteKind::kAhead, end.last, term});
  }
  if (end.time != EventTime{}) copier_.note_term({NoteKind::kTime, end.time.time_since_epoch() / 1ms});
  copier_.note_end(last_owed_ = end.last, end.time, end.event);
}

// No seal voids that, not even one from a snapshot of the disk that stood for the term.
void Member::note_witnessed(SegmentId number, Term term) {
  if (number > copier_.shelf().notes().last_end()) seals_.note_seen({number}, term);
}

void Member::note_forgotten(Instant now, SegmentId number, Term term) {
  const Shelf& shelf = copier_.shelf();
  if (registrar_.up_since(now) != kNever && registrar_.record().term < term && state().acting_term == 0 &&
      number > highest_published() && shelf.stocked() && !copier_.has_unstored_notes())
    note_witnessed(number, 0);
}

// An empty or old disk has no note of the last event's end. What it lacks of that event must not fail the
// next.
bool Member::knows_end_at(SegmentId last) const {
  const Shelf& shelf = copier_.shelf();
  return shelf.notes().ends.contains(last) || (last != 0 && (last == last_owed_ || last == last_end_));
}

void Member::note_terms(Instant now, std::optional<EventTime> clock) {
  if (const Record& record = registrar_.record(); record.ending == Ending::kStored)
    last_end_ = std::max(last_end_, record.published.number);
  // Video that has overrun an earlier event's end is no sign that this one is under way.
  const EventNumber of_video = number_of(copier_.shelf().stored().event);
  const bool is_under_way =
      copier_.shelf().inside_event() && (of_video == 0 || of_video >= serving_.head.event);
  if (clock && serving_.head.ended != 0 && !is_under_way && !wants_end_ &&
      std::exchange(noted_event_, serving_.head.event) != serving_.head.event)
    copier_.note_term({NoteKind::kOpened, clock->time_since_epoch() / 1ms});
  if (election_.may_stand()) seals_.prepare(election_.next_term());
  seals_.note_stood_for(election_.stood_for());
  // The next winner will note only the term that we have not acted in.
  const Notes& notes = copier_.shelf().notes();
  if (const auto missed = election_.missed_takeover(); missed && missed->replaced != 0 &&
                                                       !missed->accounted && !copier_.has_unstored_notes() &&
                                                       !notes.find(NoteKind::kOpen, missed->replaced))
    note_open(*missed);
  seals_.advance(seals_view(now, clock));
}

Seals::View Member::seals_view(Instant now, std::optional<EventTime> clock) const {
  return {now,
          clock,
          state(),
          partners_.all(),
          registrar_,
          completeness_,
          wants_end_ || state().is_ending,
          now - disk_since_,
          input_is_copied_};
}

std::optional<Output> Member::poll(Instant now) {
  if (now >= may_vouch_ && !copier_.has_unstored_notes() && has_the_newest(now)) {
    may_vouch_ = now + kHoldingsPeriod;
    return Vouch{now + kVouchLife};
  }
  if (state().role == Role::kDeposed && may_vouch_ != kLongAgo && !has_the_newest(now)) {
    may_vouch_ = kLongAgo;
    return Vouch{now};
  }
  if (const auto call = registrar_.poll_call(now, election_.proposal())) return *call;
  return copier_.poll(now, copy_rate(now));
}

std::optional<Rate> Member::copy_rate(Instant now) const {
  const bool on_air = state().acts() || find(now, [](const State& each) { return each.acts(); }) != nullptr;
  return on_air ? std::optional{copy_rate_} : std::nullopt;
}

const Partner* Member::find(Instant now, bool (*wanted)(const State&)) const {
  return find_alive(now, partners_.all(), [&](const Partner& each) { return wanted(each.state); });
}

bool Member::shares_event_with(const Partner& partner) const {
  return !serving_.awaits_number && partner.serves(serving_.head.event);
}

const Partner* Member::ender(Instant now, bool any) const {
  return find_alive(now, partners_.all(), [&](const Partner& each) {
    return (any || each.heard_before_end) && shares_event_with(each) && each.state.role == Role::kEnded &&
           (each.state.end_is_ordered || !state().expects_input);
  });
}

bool Member::have_all_closed() const {
  return std::ranges::all_of(partners_.all(), [&](const Partner& each) {
    return each.state.wants_end && !each.state.expects_input && each.state.input_span == 0s &&
           each.state.head.event == serving_.head.event;
  });
}

bool Member::partner_has_input(Instant since) const {
  return std::ranges::any_of(partners_.all(), [&](const Partner& each) {
    return each.answered >= since && each.state.expects_input && each.serves(serving_.head.event);
  });
}

Instant Member::last_heard_owner(Instant now, Term term) const {
  Instant heard = state().owns(term) ? now : kLongAgo;
  for (const Partner& each : partners_.all()) {
    if (each.state.owns(term)) heard = std::max(heard, each.alive(now) ? now : each.answered);
  }
  return heard;
}

// A term belongs to one process. What its server says after a restart tells nothing of it.
void Member::remember_words() {
  for (const Partner& each : partners_.all()) {
    if (each.answered == kLongAgo) continue;
    const Term next = Rank{each.state.rank, state().servers}.first_after(state().highest_term);
    holders_.insert_or_assign(next, each);
    if (each.state.term != 0) holders_.insert_or_assign(each.state.term, each);
    for (auto& [term, holder] : holders_) {
      if (holder.id == each.id) holder = each;
    }
  }
}

const State* Member::last_word_of_holder(Term term) const {
  if (const auto holder = holders_.find(term); holder != holders_.end()) return &holder->second.state;
  // Another process can only add to a doubt.
  const auto owner = std::ranges::find_if(partners_.all(), [&](const Partner& each) {
    return each.state.has_input && !each.state.wants_end && each.state.owns(term);
  });
  return owner != partners_.all().end() ? &owner->state : nullptr;
}

bool Member::has_heard_since(Instant time) const {
  return registrar_.asked() >= time ||
         std::ranges::any_of(partners_.all(), [&](const Partner& each) { return each.answered >= time; });
}

Status Member::status(Instant now) const {
  Status status = describe(now, election_, partners_.all(), registrar_, copier_, match_);
  status.input_on_one_disk = !input_is_copied_;
  status.is_level = completeness_.is_level_with_all() && input_is_copied_ && !copier_.has_unstored_notes() &&
                    !seals_.awaits_input(now);
  return status;
}

Receipt Member::receipt(Instant now) const {
  const Shelf& shelf = copier_.shelf();
  Receipt receipt{.term = shelf.stocked() ? election_.confirmed_term() : 0, .level = gets_copies(now)};
  if (shelf.held().empty()) return receipt;
  receipt.first = first(*shelf.held().rbegin());
  receipt.last = last(*shelf.held().rbegin());
  receipt.taken = last(*shelf.taken().rbegin());
  return receipt;
}

// A partner or etcd would tell an acting origin of its successor.
bool Member::has_the_newest(Instant now) const {
  if (completeness_.incomplete() || may_trail_ ||
      find(now, [](const State& each) { return each.may_trail; }) != nullptr)
    return false;
  if (state().role == Role::kActing) {
    return find(now, [](const State&) { return true; }) != nullptr ||
           (registrar_.up_since(now) != kNever && now - registrar_.asked() < 2 * kRenewalPeriod);
  }
  return find(now, [](const State& each) { return each.acts(); }) != nullptr && gets_copies(now);
}

bool Member::gets_copies(Instant now) const {
  for (std::size_t i = 0; const Partner& partner : partners_.all()) {
    if (!copier_.is_level_with(now, i++) && partner.alive(now) && partner.state.acts()) return false;
  }
  return true;
}

}  // namespace mixcast::standby
