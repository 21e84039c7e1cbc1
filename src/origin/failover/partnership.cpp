#include "origin/failover/partnership.h"

#include "media/skew.h"

namespace mixcast {
namespace {

using standby::kEndWait;
using standby::kInputBreak;
using standby::Role;
using standby::State;
using Splice = standby::Reserve::Splice;

constexpr Duration kTick = 10ms;
// For the copy of the predecessor's last segment.
constexpr Duration kCopyWait = 300ms;
// Roots that have let go of their orders take this long to come back. A lane without one would leave the
// first segments short for everybody.
constexpr Duration kRootWait = 1500ms;
// A deposed origin serves until its roots have moved, unless its successor fails first.
constexpr Duration kRetirement = 2500ms;
// As far as two servers' readings of the event clock may be apart.
constexpr Duration kClockDoubt = 2s;
// Less than a successor waits to hear where we have stopped.
constexpr Duration kLastWait = 400ms;
constexpr Duration kLongestLastWait = 1400ms;  // While the successor waits, and slow disks get on.
// An origin that has stored nothing, or heard no neighbor, for this long yields to a standby that can.
constexpr Duration kFailing = 1s;
// After that, its neighbors are taken to have gone home.
constexpr Duration kMourning = 10s;
constexpr Duration kRequestLife = 3s;
constexpr Duration kLongestStay = 10s;  // After the end, for the copies.
// After that, the organizer is told why an origin whose input has ended does not end the event.
constexpr Duration kUsualRelief = 15s;

}  // namespace

void Partnership::handle_datagram(Instant now, const Datagram& datagram) {
  standby::is_heartbeat(datagram.bytes) ? member_.handle_datagram(now, datagram)
                                        : inner_.handle_datagram(now, datagram);
}

void Partnership::handle_wakeup(Instant now) {
  if (now >= next_tick_) next_tick_ = now + kTick;
  if (now >= inner_.next_wakeup()) inner_.handle_wakeup(now);
}

// The roots look for a successor when their origin falls silent, and a standby takes over when they call it.
// After a goodbye both would wait for the roots' next turn at the trackers.
void Partnership::handle_stop(Instant now) {
  has_left_ = acting();
  if (has_left_ && feed_.last_birth() == kLongAgo) member_.leave_unused_term();
  if (!has_left_) inner_.handle_stop(now);
}

std::optional<Transmit> Partnership::poll_transmit(Instant now, ByteSpan buffer) {
  const auto heartbeat = member_.poll_transmit(now, buffer);
  if (!heartbeat) return inner_.poll_transmit(now, buffer);
  inner_.note_overhead(now, heartbeat->size + heartbeat->to.header_bytes());
  return heartbeat;
}

void Partnership::add_cut(Instant now, Cut cut) {
  if (cut.born < member_.serving().input_from) return;
  feed_.add(std::move(cut), now - elected_);
  health_.last_input = now;
}

void Partnership::note_viewer_reached(Instant sent) {
  has_tracker_ = true;
  health_.reached_viewers = std::max(health_.reached_viewers, sent);
}

void Partnership::note_neighbors(Instant now, Instant heard) {
  health_.reached_viewers = std::max(health_.reached_viewers, heard);
  if (now - heard > kFailing) fell_silent_ = heard;
}

void Partnership::advance(Instant now, bool stored) {
  // What came while we were frozen has yet to be read.
  if (stored || now - advanced_ > standby::kSilence) storing_since_ = kNever;
  if (!stored) storing_since_ = std::min(storing_since_, now);
  // What has queued up meanwhile may be from after the event's end.
  if (now - advanced_ > standby::kSilence && acting()) thawed_ = now;
  if (thawed_ != kNever && (now - thawed_ > standby::kSilence || member_.has_heard_since(thawed_)))
    thawed_ = kNever;
  // After a freeze the roots have gone, and a successor may be on its way. The backlog is only for the
  // archive.
  if (now - std::exchange(advanced_, now) > 2 * standby::kSilence && feed_.is_spliced())
    origin_.start_afresh(now, now + kRootWait);
  take_copies(now);
  if (!health_.input_ended) was_silent_ = now - health_.last_input > kInputBreak;
  examine(now);
  const bool has_published_all = health_.input_ended && stored && !has_cut() && is_idle();
  health_.has_finished = has_published_all && !member_.partner_has_input(now - kEndWait);
  if (has_published_all && !health_.has_finished) await_relief(now);
  const bool wanted_end = member_.wants_end();
  member_.advance(now, health_);
  if (!wanted_end && member_.wants_end() && !member_.end_is_ordered() && !health_.input_ended)
    news_.emplace_back("a partner's input has ended, and this server's is silent, so the event ends");
  awaits_notes_ = awaits_notes_ && !member_.notes_are_stored(now);

  if (auto takeover = member_.election().take_takeover()) {
    takeover_ = takeover;
    elected_ = now;
  }
  if (acting() && !appointed_) begin_term(now);
  acting() && appointed_ ? heed_witnesses() : keep_witnesses_word(now);
  if (acting() && origin_.ready() && feed_.splice(now, *takeover_) == Splice::kOtherEncoder)
    news_.emplace_back("this server's input is another encoder's, so the stream goes on at a keyframe");
  if (acting() && appointed_ && origin_.ready()) keep_numbers_safe(now);
  if (member_.end_is_ordered()) end_ordered_ = std::min(end_ordered_, now);
  if (health_.has_finished || (has_published_all && member_.wants_end())) note_terms_ahead();
  if (member_.state().role == Role::kDeposed) step_down(now, stored);
  departure_.advance(now, feed_.last_birth() != kLongAgo, health_.input_ended);
  // Where the show has gone on after our input, the end of that is not the event's.
  if (member_.state().role == Role::kStandby) {
    const bool owes_close = member_.serving().head.event != 0 && member_.end_is_ordered();
    health_.is_spent = owes_close ? member_.ender(now, true) != nullptr
                                  : health_.input_ended && (feed_.is_outrun(now) || departure_.saw_end());
  }
}

void Partnership::await_relief(Instant now) {
  if (now - health_.last_input < kUsualRelief || std::exchange(told_of_wait_, true)) return;
  news_.push_back(fmt::format(
      "this server's input has ended, but a partner's goes on, so viewers wait for it to take over ({})",
      member_.status(now).no_failover.value_or("it is about to")));
}

void Partnership::take_copies(Instant now) {
  if (member_.state().rests) {
    std::ignore = member_.copier().take_arrivals();
    std::ignore = member_.copier().take_dealt();
    return;
  }
  for (const Segment& copy : member_.copier().take_arrivals()) {
    feed_.note_copy(now, copy);
    if (renew_at_ != kNever) successors_.emplace(copy.id, copy);
  }
  for (const auto& [id, dealing, piece_note] : member_.copier().take_dealt()) {
    origin_.handle_piece_note(now, piece_note);
    origin_.follow(id, dealing);
    auto published = successors_.extract(id);
    if (published.empty()) continue;
    published.mapped().dealing = dealing;
    origin_.follow(now, published.mapped());
  }
}

void Partnership::examine(Instant now) {
  origin_.note_moment(now, std::max(member_.known().born, member_.serving().head.ended_at));
  const Announcer& announcer = origin_.announcer();
  const std::optional<EventTime> clock = announcer.read_clock(now);
  health_.has_clock = clock && renew_at_ == kNever;
  health_.clock = clock;
  health_.may_trail = may_trail(now);
  if (appointed_) health_.numbered_in = inherited_.value_or(takeover_->term);
  health_.highest_term = announcer.highest_term();
  health_.witnessed =
      announcer.published_before() >= announcer.ended_before() ? announcer.published_before() : 0;
  if (acting() && origin_.has_neighbors()) note_neighbors(now, origin_.neighbor_heard());
  health_.reached_audience =
      std::max({health_.reached_audience, health_.reached_viewers, announcer.tracker_reached(address_)});
  const Duration silence = now - health_.reached_viewers;
  health_.lost_viewers = fell_silent_ != kNever && now - fell_silent_ < kMourning && silence > kFailing;
  const auto audience = announcer.audience(now);
  health_.has_viewers_elsewhere = !has_tracker_ && audience && audience->viewers > 0;
  health_.disk_hangs = storing_since_ < now - kFailing;
  if (has_cut()) health_.last_input = now;
  feed_.examine(now, health_);
}

// A replaced origin goes on if it has leave, or is ordered to, which nobody else can know. While our stream
// is live, it has all that such an origin can have published.
bool Partnership::may_trail(Instant now) {
  const standby::Shelf& shelf = member_.copier().shelf();
  std::erase_if(replaced_, [&](Term term) {
    const auto last = shelf.notes().find(NoteKind::kSeal, term);
    const auto over = shelf.notes().find(NoteKind::kOver, term);
    return (last && (*last == 0 || contains(shelf.held(), *last))) ||
           (over && shelf.stored().born > EventTime{*over * 1ms} + kMostSkew);
  });
  return !appointed_ || shelf.notes().is_blind() || (!replaced_.empty() && !feed_.is_live(now));
}

// Whether the end may leave our stream short of a replaced origin's: because End cuts off an input that is
// later, or ours fell silent with that origin, or before we started. If ours went on level and then stopped,
// or closed as it ran, the encoder has.
bool Partnership::ends_short_of(Term term) {
  const State* theirs = member_.last_word_of_holder(term);
  if (theirs != nullptr && theirs->wants_end) return false;
  if (!member_.end_is_ordered() && !was_silent_) return false;
  if (member_.end_is_ordered() && end_ordered_ - feed_.last_birth() <= kInputBreak) return feed_.is_late();
  const Instant heard = std::min(member_.last_heard_owner(advanced_, term), takeover_->predecessor_heard);
  if (theirs != nullptr) return theirs->has_input && feed_.last_birth() < heard + kInputBreak;
  return !member_.state().owns(term) && feed_.last_birth() == kLongAgo &&
         member_.copier().shelf().inside_event();
}

// An end stands in for our vouch, so what may_trail() doubts must be on disk before it.
void Partnership::note_terms_ahead() {
  noted_terms_ahead_ = true;
  for (const Term term : replaced_) {
    if (member_.copier().shelf().notes().find(NoteKind::kAhead, term) || !ends_short_of(term)) continue;
    member_.copier().note_term({NoteKind::kAhead, member_.state().stored.number, term});
    awaits_notes_ = member_.copier().awaits_note(advanced_);
  }
}

// Numbers may go on without a gap only if the stream can too.
void Partnership::begin_term(Instant now) {
  const bool complete = takeover_->after == feed_.last_published();
  if (takeover_->after && !complete && now - elected_ < kCopyWait) return;
  if (!complete) takeover_->after.reset();
  if (!complete && takeover_->replaced != 0 && !takeover_->accounted) {
    member_.note_open(*takeover_);
    replaced_.insert(takeover_->replaced);
  }
  // Those that were replaced before we started, or by another server, may go on just as well.
  const Notes& notes = member_.copier().shelf().notes();
  for (const Note& note : notes.of_terms) {
    if (note.kind == NoteKind::kOpen && notes.ends.lower_bound(note.number) == notes.ends.end())
      replaced_.insert(note.term);
  }
  if (takeover_->owed_end) {
    member_.note_owed_end(*takeover_->owed_end, replaced_);
    awaits_notes_ = true;
  }
  feed_.begin_term();
  origin_.appoint(now, {takeover_->term, complete ? std::optional{*takeover_->after + 1} : std::nullopt});
  inherited_ = complete ? std::optional{takeover_->numbered_in} : std::nullopt;
  appointed_ = true;
  news_.push_back(
      fmt::format("this server is now the acting origin (term {}){}", takeover_->term,
                  member_.incomplete() ? "; its archive is incomplete until a partner fills it" : ""));
}

// They may remember what every disk, and etcd too, has forgotten.
void Partnership::heed_witnesses() {
  const SegmentId number = health_.witnessed;
  if (!origin_.ready() || !member_.copier().shelf().stocked() || std::exchange(witnessed_, number) == number)
    return;
  if (number > takeover_->ended_at) member_.note_witnessed(number, takeover_->replaced);
}

// We may be gone before we act, and the witness before the next start.
void Partnership::keep_witnesses_word(Instant now) {
  if (health_.witnessed != 0 && health_.clock)
    member_.note_forgotten(now, health_.witnessed, health_.highest_term);
}

// After a handover our numbers are in another server's term. If that one loses its disk, and etcd forgets
// too, it may begin the term again, at the clock's reading then. So we stay below the reading at which we
// last heard it. Numbers rise some thirty times slower than the clock, so that is rarely reached.
//
// A server that has forgotten our term may also have begun a lower one in a later period, and so above us.
void Partnership::keep_numbers_safe(Instant now) {
  const Announcer& announcer = origin_.announcer();
  const SegmentId last = origin_.last_number();
  const SegmentId theirs = member_.highest_published();
  const Instant heard = inherited_ ? member_.last_heard_owner(now, *inherited_) : now;
  if ((heard != now && last >= number_limit(announcer.event_time(heard) - kClockDoubt, *inherited_)) ||
      (last < theirs && theirs < number_limit(announcer.event_time(now), takeover_->term)))
    origin_.leap(now);
  if (inherited_ && announcer.first_segment() != *takeover_->after + 1) inherited_.reset();
}

void Partnership::note_stored(Instant now, Segment segment) {
  storing_since_ = kNever;
  member_.copier().note_published(segment);
  feed_.note_stored(now, segment);
  member_.election().clearance().add(now, std::move(segment));
}

// Its last segments get a moment to be stored, and to be confirmed by the successor.
void Partnership::step_down(Instant now, bool stored) {
  deposed_ = std::min(deposed_, now);
  const bool complete = stored && !awaits_clearance();
  const auto& waiting = member_.election().clearance().waiting();
  const auto* heir = member_.find(
      now, [](const State& each) { return each.role == Role::kElected && each.receipt.term != 0; });
  const bool gets_on = heir != nullptr && (waiting.empty() || now - waiting.front().stored < kLastWait ||
                                           heir->state.receipt.taken >= waiting.front().segment.id);
  if (!complete && !health_.disk_hangs && now - deposed_ < (gets_on ? kLongestLastWait : kLastWait)) return;
  deposed_ = fell_silent_ = kNever;
  // Viewers who have missed the last segments must not wait for them.
  member_.election().step_down(origin_.last_number(), complete && !health_.lost_viewers);
  origin_.retire(now);
  feed_.end_term();
  appointed_ = health_.has_clock = false;
  renew_at_ = now + kRetirement;
  member_.advance(now, health_);
  news_.emplace_back("another origin has been elected; this server is now the standby");
}

bool Partnership::take_renewal(Instant now) {
  if (renew_at_ == kNever || (now < renew_at_ && !member_.election().misses_holder())) return false;
  renew_at_ = kNever;
  successors_.clear();
  return true;
}

void Partnership::ask(Instant now, standby::Request request) {
  member_.election().ask(request, now + kRequestLife);
}

bool Partnership::may_end() const {
  return is_idle() && member_.election().end_is_safe() && noted_terms_ahead_;
}

void Partnership::end_event(Instant now, EventTime time) {
  ended_at_ = now;
  member_.election().end_event(feed_.last_published(), time);
  member_.advance(now, health_);
}

// A standby leaves once both archives are whole, and it has offered the input that it kept. One that was
// started just before the End gets a moment to be heard.
bool Partnership::stays_for_copies(Instant now) const {
  if (member_.has_missed_partner() && ended_at_ > now - 2 * standby::kSilence) return true;
  return ended_at_ > now - kLongestStay &&
         member_.find(now, [](const State& each) { return !each.rests; }) != nullptr;
}

bool Partnership::ends_elsewhere(Instant now) const {
  return member_.wants_end() || (member_.state().role == Role::kStandby && member_.ender(now) != nullptr);
}

std::optional<std::string> Partnership::poll_news() {
  if (news_.empty()) return std::nullopt;
  std::string news = std::move(news_.front());
  news_.pop_front();
  return news;
}

}  // namespace mixcast
