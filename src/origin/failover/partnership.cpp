#include "origin/failover/partnership.h"

#include "media/skew.h"

namespace mixcast {
namespace {

using standby::Match;
using standby::Role;
using standby::State;
using Splice = standby::Reserve::Splice;

constexpr Duration kTick = 10ms;
// Input that pauses for this long may have lost frames that a partner got.
constexpr Duration kInputBreak = 1s;
// A standby that has no tie by then has another encoder or a still picture, and is as ready as it can be.
constexpr Duration kTieWait = 5s;
// For the copy of the predecessor's last segment.
constexpr Duration kCopyWait = 300ms;
// A predecessor may have pushed for this long after its last sign of life, or have dated its frames this much
// earlier. What viewers may have had from it is only for the archive.
constexpr Duration kOverlap = 250ms;
// The roots take some round trips to come, and what waits for them holds up the live segments.
constexpr Duration kLongestBacklog = 100ms;
// After a gap this long, as when no server was fit, to wait for the next keyframe would be worse than that.
constexpr Duration kLongGap = 2s;
// Viewers wait no longer for a keyframe after an exact splice. They have the last one, and go on from there.
constexpr Duration kKeyframeWait = 1250ms;
// A predecessor that has failed may not have finished pushing so much. Viewers cannot go on without it, so it
// is published again, and those who have it skip it.
constexpr Duration kLastPush = 200ms;
// Promise 3 allows a takeover 3 s without a picture.
constexpr Duration kLongestPause = 2500ms;
// Promise 2, less what the clocks may be off.
constexpr Duration kOldestPlayed = 5800ms;
// Few viewers that choose their own delay stay further behind.
constexpr Duration kUsualDelay = 3s;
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
constexpr Duration kEndWait = 3s;
constexpr Duration kLongestStay = 10s;  // After the end, for the copies.
// For etcd or a partner to come back, once the input has ended. What was read is on disk meanwhile.
constexpr Duration kEndPatience = 1min;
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

std::optional<Transmit> Partnership::poll_transmit(Instant now, ByteSpan buffer) {
  const auto heartbeat = member_.poll_transmit(now, buffer);
  if (!heartbeat) return inner_.poll_transmit(now, buffer);
  inner_.note_overhead(now, heartbeat->size + heartbeat->to.header_bytes());
  return heartbeat;
}

void Partnership::add_cut(Instant now, Cut cut) {
  const Instant before = std::exchange(last_birth_, cut.born);
  const bool paused = before != kLongAgo && last_birth_ - before > kInputBreak;
  // Lines lose packets all the time. That matters only where a predecessor may have published them.
  const bool skips_frames = reserve_.add(std::move(cut), !spliced_ || now - elected_ < kMostSkew, spliced_);
  // Encoders skip frames by themselves, so that costs no server its fitness.
  if (paused) resumed_ = last_birth_;
  if (paused || skips_frames) {
    breaks_.erase(breaks_.begin(), breaks_.lower_bound(reserve_.oldest_birth()));
    breaks_.insert(last_birth_);
  }
  health_.last_input = now;
  may_splice_ = true;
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
  if (now - std::exchange(advanced_, now) > 2 * standby::kSilence && spliced_)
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
  if (acting() && !spliced_ && origin_.ready() && std::exchange(may_splice_, false)) splice(now);
  if (acting() && appointed_ && origin_.ready()) keep_numbers_safe(now);
  if (member_.end_is_ordered()) end_ordered_ = std::min(end_ordered_, now);
  if (health_.has_finished || (has_published_all && member_.wants_end())) note_terms_ahead();
  if (member_.state().role == Role::kDeposed) step_down(now, stored);
  watch_for_end(now);
}

void Partnership::await_relief(Instant now) {
  if (now - health_.last_input < kUsualRelief || std::exchange(told_of_wait_, true)) return;
  news_.push_back(fmt::format(
      "this server's input has ended, but a partner's goes on, so viewers wait for it to take over ({})",
      member_.status(now).no_failover.value_or("it is about to")));
}

void Partnership::take_copies(Instant now) {
  for (const Segment& copy : member_.copier().take_arrivals()) {
    if (reserve_.note_published(copy)) origin_.follow(now, copy);
    if (renew_at_ != kNever) successors_.emplace(copy.id, copy);
    may_splice_ = true;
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
  const auto is_unheard = [](const State& each) {
    return each.acts() &&
           (each.flaw == standby::Flaw::kLostViewers || each.flaw == standby::Flaw::kOutOfReach);
  };
  if (member_.find(now, is_unheard) != nullptr) partner_unheard_ = now;
  health_.disk_hangs = storing_since_ < now - kFailing;
  if (has_cut()) health_.last_input = now;
  if (!clock || last_birth_ == kLongAgo) return;
  if (!acting()) reserve_.keep_tie(clock->time_since_epoch() - now.time_since_epoch());
  const Instant unbroken_since = std::max(reserve_.oldest_birth(), resumed_);
  const bool is_new = now - unbroken_since < kTieWait && now - last_birth_ < kInputBreak;
  health_.match = acting()             ? Match::kNone
                  : reserve_.is_tied() ? Match::kTied
                  : is_new             ? Match::kSeeking
                                       : Match::kNone;
  health_.cover = {*clock - (now - unbroken_since), *clock - (now - last_birth_)};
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
  const bool is_live =
      lateness_ && *lateness_ <= kInputBreak && now - std::min(last_stored_, last_birth_) <= kInputBreak;
  // An empty disk and a wiped etcd look like a first start, but not to a partner.
  const bool may_be_blind = appointed_ && takeover_->replaced == 0 && !member_.has_heard_all_since(elected_);
  return !appointed_ || may_be_blind || (!replaced_.empty() && !is_live);
}

// Whether the end may leave our stream short of a replaced origin's: because End cuts off an input that is
// later, or ours fell silent with that origin, or before we started. If ours went on level and then stopped,
// or closed as it ran, the encoder has.
bool Partnership::ends_short_of(Term term) {
  const State* theirs = member_.last_word_of_holder(term);
  if (theirs != nullptr && theirs->wants_end) return false;
  if (!member_.end_is_ordered() && !was_silent_) return false;
  if (member_.end_is_ordered() && end_ordered_ - last_birth_ <= kInputBreak)
    return !spliced_ || lateness_ > kInputBreak;
  const Instant heard = std::min(member_.last_heard_owner(advanced_, term), takeover_->predecessor_heard);
  if (theirs != nullptr) return theirs->has_input && last_birth_ < heard + kInputBreak;
  const bool is_ours = standby::Rank{member_.state().rank, member_.state().servers}.owns(term);
  return !is_ours && last_birth_ == kLongAgo && member_.copier().shelf().inside_event();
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
  const Segment* last = reserve_.last_published();
  const bool complete = last != nullptr && takeover_->after == last->id;
  if (takeover_->after && !complete && now - elected_ < kCopyWait) return;
  if (!complete) takeover_->after.reset();
  if (!complete && takeover_->replaced != 0 && !takeover_->accounted) {
    member_.note_open(takeover_->replaced, takeover_->fenced);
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
  lateness_.reset();
  origin_.appoint(now, {takeover_->term, complete ? std::optional{last->id + 1} : std::nullopt});
  inherited_ = complete ? std::optional{takeover_->numbered_in} : std::nullopt;
  appointed_ = may_splice_ = true;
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

void Partnership::splice(Instant now) {
  const Duration offset = origin_.announcer().event_time(now).time_since_epoch() - now.time_since_epoch();
  const Instant fallback = member_.highest_published() == 0 ? kLongAgo : takeover_->predecessor_heard;
  const Splice splice = reserve_.splice(offset, fallback, takeover_->after.has_value());
  if (splice == Splice::kNotYet) return;
  const bool goes_on = splice == Splice::kExact || splice == Splice::kLikely;
  spliced_ = true;
  known_ = member_.known();
  joint_ = Joint::kUnsaid;
  if (reserve_.spliced_after() != 0) {
    spliced_after_ = reserve_.spliced_after();
    joint_ = splice == Splice::kExact ? Joint::kExact : goes_on ? Joint::kByClock : Joint::kLoose;
    // An exact splice takes back the end of an input, but not the organizer's.
    if (takeover_->follows_order && member_.knows_end_at(*spliced_after_)) joint_ = Joint::kFollowsEnd;
  }
  // Naming a segment that we lack shows every archive the hole, for as long as there is one.
  if (splice != Splice::kExact && member_.highest_published() > member_.state().stored.number) {
    spliced_after_ = member_.highest_published();
    joint_ = Joint::kUnsaid;
  }
  const Segment* last = reserve_.last_published();
  if (last != nullptr) origin_.date_after(last->born);
  const Instant earliest_birth =
      last != nullptr ? Instant{last->born.time_since_epoch() - offset + 1us} : kLongAgo;
  Instant from = kLongAgo;
  if (splice == Splice::kOtherEncoder) {
    joint_ = Joint::kByClock;
    news_.emplace_back("this server's input is another encoder's, so the stream goes on at a keyframe");
    // Nothing tells how far that encoder is behind, so viewers skip all that the pause allows.
    if (now - partner_unheard_ > kLongestPause)
      from = earliest_birth + kLongestPause - reserve_.keyframe_interval();
  }
  if (takeover_->after) {
    // Each viewer skips what it would play too old. If most would, a keyframe is the better place to go on.
    const Duration waited = reserve_.next() != nullptr ? earliest_birth - reserve_.next()->born : 0s;
    if (splice == Splice::kOtherEncoder ||
        waited + origin_.fixed_delay().value_or(kUsualDelay) > kOldestPlayed)
      origin_.start_afresh(std::max(from, earliest_birth + 1ms), now);
    return;
  }

  const Instant reached = !goes_on ? kLongAgo : reserve_.next() != nullptr ? reserve_.next()->born : now;
  const Instant heard = takeover_->predecessor_heard;
  const bool overdue = last != nullptr && now - earliest_birth > kLongGap;
  const Duration backlog = overdue ? tuning::kStillLive : kLongestBacklog;
  from = std::max({from, std::max(heard, reached) + kOverlap, now - backlog});
  // Where etcd has used up most of the pause that is allowed, less is left for a keyframe.
  const Instant due = earliest_birth + kLongestPause;
  const Instant wait_until =
      now < due + kOverlap ? std::min(from + kKeyframeWait, std::max(due, now)) : from + kKeyframeWait;
  const bool keyframe_is_far = health_.input_ended || reserve_.next_keyframe_after(from) > wait_until;
  if (!goes_on || !keyframe_is_far) return origin_.start_afresh(from, now);
  if (last->id > last_own_) lateness_ = reached - earliest_birth;  // What is published again would hide it.
  // What came before a break in our input may be long past, and would pass for new.
  if (joint_ == Joint::kExact && (reserve_.next() == nullptr || !breaks_.contains(reserve_.next()->born)))
    reserve_.step_back(kLastPush);
  spliced_after_ = reserve_.spliced_after();
  origin_.go_on(now);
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

std::optional<Cut> Partnership::poll_cut() {
  // Our next packet need not be the encoder's next, and over RTMP no export could tell.
  if (joint_ == Joint::kExact && has_cut() && breaks_.contains(reserve_.next()->born)) joint_ = Joint::kLoose;
  return has_cut() ? reserve_.poll_cut() : std::nullopt;
}

void Partnership::note_numbered(Segment& segment) {
  const Segment* last = reserve_.last_published();
  const bool is_theirs = last != nullptr && last->id > last_own_;
  if (!lateness_) lateness_ = is_theirs ? segment.born - last->born : kMostSkew;
  segment.known = std::exchange(known_, {});
  segment.run.event = member_.newest_event();
  segment.previous = std::exchange(spliced_after_, {}).value_or(segment.previous);
  // One that names nothing leaves a doubt that no partner can settle.
  if (segment.previous == 0 && witnessed_ > takeover_->ended_at) segment.previous = witnessed_;
  if (joint_ != Joint::kUnsaid) segment.joint = std::exchange(joint_, Joint::kUnsaid);
  // An end that comes in mid-run is a successor's, and this run overruns it.
  const bool in_mid_run = segment.joint == Joint::kUnsaid && segment.id == segment.previous + 1;
  if (segment.joint != Joint::kExact && !in_mid_run && member_.knows_end_at(segment.previous))
    segment.joint = Joint::kFollowsEnd;
}

void Partnership::note_stored(Instant now, Segment segment) {
  storing_since_ = kNever;
  last_stored_ = now;
  last_own_ = segment.id;
  member_.copier().note_published(segment);
  reserve_.note_published(segment);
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
  appointed_ = spliced_ = health_.has_clock = false;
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
  const Segment* last = reserve_.last_published();
  member_.election().end_event(last != nullptr ? last->id : 0, time);
  member_.advance(now, health_);
}

// A standby leaves once both archives are whole, and it has offered the input that it kept.
bool Partnership::stays_for_copies(Instant now) const {
  return ended_at_ > now - kLongestStay && member_.find(now, [](const State&) { return true; }) != nullptr;
}

bool Partnership::ends_elsewhere(Instant now) const {
  return member_.wants_end() || (member_.state().role == Role::kStandby && member_.ender(now) != nullptr);
}

// A standby stays for as long as either archive can still be completed.
void Partnership::watch_for_end(Instant now) {
  const auto in_office = [](const State& each) { return each.role != Role::kStandby; };
  const bool is_busy = in_office(member_.state()) && !member_.state().is_ending;
  if (!health_.input_ended || is_busy || member_.find(now, in_office) != nullptr) last_needed_ = now;
  if (member_.state().role != Role::kStandby) return;
  saw_end_ = saw_end_ || member_.election().missed_end();
  if (const auto* ender = member_.ender(now, health_.input_ended)) {
    saw_end_ = true;
    has_own_show_ =
        !ender->heard_before_end && !member_.election().end_is_in_etcd() && last_birth_ != kLongAgo;
    const SegmentId last = ender->state.last;
    if (contains(member_.copier().shelf().held(), last)) last_of_event_ = last;
    const bool is_whole = last == last_of_event_ && !member_.incomplete() && !ender->state.incomplete &&
                          member_.notes_are_stored(now);
    dismissal_ = is_whole ? std::optional{last} : std::nullopt;
  }
  if (member_.election().is_outlived() || (saw_end_ && now - last_needed_ > kEndWait))
    dismissal_ = last_of_event_;
  // Where the show has gone on after our input, the end of that is not the event's.
  const std::optional<EventTime> clock = origin_.announcer().read_clock(now);
  if (health_.input_ended && !outrun_ && clock && std::exchange(may_splice_, false))
    outrun_ = reserve_.is_outrun(clock->time_since_epoch() - now.time_since_epoch());
  health_.is_spent = health_.input_ended && (saw_end_ || outrun_);
}

bool Partnership::gives_up(Instant now) const { return last_needed_ < now - kEndPatience; }

std::optional<std::string> Partnership::poll_news() {
  if (news_.empty()) return std::nullopt;
  std::string news = std::move(news_.front());
  news_.pop_front();
  return news;
}

}  // namespace mixcast
