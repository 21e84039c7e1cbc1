#include "origin/failover/feed.h"

#include "media/skew.h"

namespace mixcast::standby {
namespace {

using Splice = Reserve::Splice;

// A standby that has no tie by then has another encoder or a still picture, and is as ready as it can be.
constexpr Duration kTieWait = 5s;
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

}  // namespace

void Feed::add(Cut cut, Duration in_office) {
  const Instant before = std::exchange(last_birth_, cut.born);
  const bool paused = before != kLongAgo && last_birth_ - before > kInputBreak;
  // Lines lose packets all the time. That matters only where a predecessor may have published them.
  const bool skips_frames = reserve_.add(std::move(cut), !spliced_ || in_office < kMostSkew, spliced_);
  // Encoders skip frames by themselves, so that costs no server its fitness.
  if (paused) resumed_ = last_birth_;
  if (paused || skips_frames) {
    breaks_.erase(breaks_.begin(), breaks_.lower_bound(reserve_.oldest_birth()));
    breaks_.insert(last_birth_);
  }
  has_news_ = true;
}

void Feed::note_copy(Instant now, const Segment& copy) {
  if (reserve_.note_published(copy)) origin_.follow(now, copy);
  has_news_ = true;
}

void Feed::note_stored(Instant now, const Segment& segment) {
  last_stored_ = now;
  last_own_ = segment.id;
  reserve_.note_published(segment);
}

void Feed::examine(Instant now, Fitness& fitness) {
  const auto is_unheard = [](const State& each) {
    return each.acts() && (each.flaw == Flaw::kLostViewers || each.flaw == Flaw::kOutOfReach);
  };
  if (member_.find(now, is_unheard) != nullptr) partner_unheard_ = now;

  const Serving& serving = member_.serving();
  reserve_.part_from([&](EventId id) {
    const EventNumber last_ended = std::min(serving.head.ended, serving.head.event - 1);
    if (number_of(id) != 0) return number_of(id) <= last_ended;
    return last_ended > 0 && id.ordinal != 0 && id.ordinal <= serving.closed_ordinal;
  });
  if (!spliced_ && reserve_.oldest_birth() < serving.input_from) reserve_.forget_input();
  is_barred_ = is_barred_ || (!spliced_ && serving.head.event != 0 && member_.state().role != Role::kActing &&
                              (member_.election().end().was_missed() || serving.missed_end));
  input_ended_ = fitness.input_ended;
  const std::optional<EventTime> clock = fitness.clock;
  const bool acting = member_.state().role == Role::kActing;
  if (!clock || last_birth_ == kLongAgo) return;
  if (!acting) reserve_.keep_tie(clock->time_since_epoch() - now.time_since_epoch());
  const Instant unbroken_since = std::max(reserve_.oldest_birth(), resumed_);
  const bool is_new = now - unbroken_since < kTieWait && now - last_birth_ < kInputBreak;
  fitness.match = acting               ? Match::kNone
                  : reserve_.is_tied() ? Match::kTied
                  : is_new             ? Match::kSeeking
                                       : Match::kNone;
  fitness.cover = {*clock - (now - unbroken_since), *clock - (now - last_birth_)};
}

void Feed::begin_term() {
  lateness_.reset();
  has_news_ = true;
}

Splice Feed::splice(Instant now, const Takeover& takeover) {
  if (spliced_ || is_barred_ || !std::exchange(has_news_, false)) return Splice::kNotYet;
  const Duration offset = origin_.announcer().event_time(now).time_since_epoch() - now.time_since_epoch();
  const Instant fallback = member_.highest_published() == 0 ? kLongAgo : takeover.predecessor_heard;
  const Splice splice = reserve_.splice(offset, fallback, takeover.after.has_value());
  if (splice == Splice::kNotYet) return splice;
  const bool goes_on = splice == Splice::kExact || splice == Splice::kLikely;
  spliced_ = true;
  known_ = member_.known();
  joint_ = Joint::kUnsaid;
  if (reserve_.spliced_after() != 0) {
    spliced_after_ = reserve_.spliced_after();
    joint_ = splice == Splice::kExact ? Joint::kExact : goes_on ? Joint::kByClock : Joint::kLoose;
    // An exact splice takes back the end of an input, but not the organizer's.
    if (takeover.follows_order && member_.knows_end_at(*spliced_after_)) joint_ = Joint::kFollowsEnd;
  }
  // Naming a segment that we lack shows every archive the hole, for as long as there is one.
  if (splice != Splice::kExact && member_.highest_published() > member_.state().stored.number) {
    spliced_after_ = member_.highest_published();
    joint_ = Joint::kUnsaid;
  }
  if (splice == Splice::kOtherEncoder) joint_ = Joint::kByClock;
  resume(now, takeover, splice);
  return splice;
}

// All from the splice on is archived. This chooses where viewers go on.
void Feed::resume(Instant now, const Takeover& takeover, Splice splice) {
  const Duration offset = origin_.announcer().event_time(now).time_since_epoch() - now.time_since_epoch();
  const bool goes_on = splice == Splice::kExact || splice == Splice::kLikely;
  const Segment* last = reserve_.last_published();
  if (last != nullptr) origin_.date_after(last->born);
  const Instant earliest_birth =
      last != nullptr ? Instant{last->born.time_since_epoch() - offset + 1us} : kLongAgo;
  Instant from = kLongAgo;
  // Nothing tells how far another encoder is behind, so viewers skip all that the pause allows.
  if (splice == Splice::kOtherEncoder && now - partner_unheard_ > kLongestPause)
    from = earliest_birth + kLongestPause - reserve_.keyframe_interval();
  if (takeover.after) {
    // Each viewer skips what it would play too old. If most would, a keyframe is the better place to go on.
    const Duration waited = reserve_.next() != nullptr ? earliest_birth - reserve_.next()->born : 0s;
    if (splice == Splice::kOtherEncoder ||
        waited + origin_.fixed_delay().value_or(kUsualDelay) > kOldestPlayed)
      origin_.start_afresh(std::max(from, earliest_birth + 1ms), now);
    return;
  }

  const Instant reached = !goes_on ? kLongAgo : reserve_.next() != nullptr ? reserve_.next()->born : now;
  const Instant heard = takeover.predecessor_heard;
  const bool overdue = last != nullptr && now - earliest_birth > kLongGap;
  const Duration backlog = overdue ? tuning::kStillLive : kLongestBacklog;
  from = std::max({from, std::max(heard, reached) + kOverlap, now - backlog});
  // Where etcd has used up most of the pause that is allowed, less is left for a keyframe.
  const Instant due = earliest_birth + kLongestPause;
  const Instant wait_until =
      now < due + kOverlap ? std::min(from + kKeyframeWait, std::max(due, now)) : from + kKeyframeWait;
  const bool keyframe_is_far = input_ended_ || reserve_.next_keyframe_after(from) > wait_until;
  if (!goes_on || !keyframe_is_far) return origin_.start_afresh(from, now);
  if (last->id > last_own_) lateness_ = reached - earliest_birth;  // What is published again would hide it.
  // What came before a break in our input may be long past, and would pass for new.
  if (joint_ == Joint::kExact && (reserve_.next() == nullptr || !breaks_.contains(reserve_.next()->born)))
    reserve_.step_back(kLastPush);
  spliced_after_ = reserve_.spliced_after();
  origin_.go_on(now);
}

std::optional<Cut> Feed::poll_cut() {
  // Our next packet need not be the encoder's next, and over RTMP no export could tell.
  if (joint_ == Joint::kExact && breaks_.contains(reserve_.next()->born)) joint_ = Joint::kLoose;
  return reserve_.poll_cut();
}

void Feed::label(Segment& segment, SegmentId witnessed) {
  const Segment* last = reserve_.last_published();
  const bool is_theirs = last != nullptr && last->id > last_own_;
  if (!lateness_) lateness_ = is_theirs ? segment.born - last->born : kMostSkew;
  segment.known = std::exchange(known_, {});
  segment.run.event = member_.newest_event();
  segment.previous = std::exchange(spliced_after_, {}).value_or(segment.previous);
  // One that names nothing leaves a doubt that no partner can settle.
  if (segment.previous == 0) segment.previous = witnessed;
  if (joint_ != Joint::kUnsaid) segment.joint = std::exchange(joint_, Joint::kUnsaid);
  // An end that comes in mid-run is a successor's, and this run overruns it.
  const bool in_mid_run = segment.joint == Joint::kUnsaid && segment.id == segment.previous + 1;
  if (segment.joint != Joint::kExact && !in_mid_run && member_.knows_end_at(segment.previous))
    segment.joint = Joint::kFollowsEnd;
}

bool Feed::is_live(Instant now) const {
  return lateness_ && *lateness_ <= kInputBreak && now - std::min(last_stored_, last_birth_) <= kInputBreak;
}

bool Feed::is_outrun(Instant now) {
  const std::optional<EventTime> clock = origin_.announcer().read_clock(now);
  if (!outrun_ && clock && std::exchange(has_news_, false))
    outrun_ = reserve_.is_outrun(clock->time_since_epoch() - now.time_since_epoch());
  return outrun_;
}

}  // namespace mixcast::standby
