#include "protocol/delivery/splicer.h"

#include <utility>

namespace mixcast::delivery {
namespace {

// These five are as in mesh/playback/playback.cpp, which has their reasons.
constexpr int kStretchPercent = 8;
constexpr Duration kHurry = 1800ms;
constexpr Duration kHurryCushion = 450ms;
constexpr Duration kLongestLead = 1500ms;
constexpr Duration kMostDelay = 5000ms;

// Time to notice a dead edge and to reach the next. A mesh of browsers needs about as much.
constexpr Duration kStreamDelay = 1200ms;
// After a downlink has narrowed, a switch point must still be unplayed when a lower rung can have come.
constexpr Duration kLadderDelay = 2700ms;
// Further behind, a picture is no longer live, and a jump is better than a long glide.
constexpr Duration kLate = 2850ms;
constexpr Duration kInStep = 250ms;      // With a fixed delay, as promise 3 has it.
constexpr Duration kFarBehind = 1000ms;  // Less than this is not worth a jump.

// A large first keyframe uses up TCP's slow start, so what follows it may come a round trip later. In a
// ladder a keyframe spans many segments, so the first does not tell its size.
constexpr std::size_t kLargeKeyframeBytes = 50'000;
constexpr Duration kStartCushion = 200ms;
constexpr Duration kLongestCushionWait = 800ms;  // From the first part of the keyframe.
// The delay grows slowly, and the viewer's files and its takeover need about this much. So one joiner in four
// waits a moment for its first picture, and is spared seconds of the stream (journal/rescues.md).
constexpr Duration kFirstDelay = 1200ms;

constexpr Duration kOldest = 5300ms;
// The most delay and the oldest age leave room for so much doubt within promise 2.
constexpr Duration kHarmlessDoubt = 500ms;
static_assert(kMostDelay < kOldest && kOldest + kHarmlessDoubt < kOverdue);
// To go on from an older segment would lose more time than promise 3 allows.
constexpr Duration kOldestWanted = 4300ms;
// After so long a freeze of the page, nothing older is played.
constexpr Duration kFreeze = 1900ms;
constexpr Duration kOldestAfterFreeze = 3500ms;

// After a break the mesh's keyframe waits until this age, since an edge may bring the one before.
constexpr Duration kResumingDelay = 2000ms;
// For one source to bring what the other has left out. An edge that flows has for as long as that can be
// played.
constexpr Duration kGapWait = 1000ms;
constexpr Duration kSameMoment = 15ms;  // Under a refresh of the screen.
constexpr Duration kOtherRungLead =
    60ms;                               // By which the mesh's keyframe is to come before the edge's is due.
constexpr Duration kMeshPause = 200ms;  // After which the mesh's rung is left for the edge's.

Duration excess_doubt(const Clip& clip) { return std::max<Duration>(clip.doubt - kHarmlessDoubt, 0ms); }

}  // namespace

void Splicer::from_edge(Instant now, Clip clip, EventTime born) {
  const Instant paced_from = clock_.date_from_edge(now, clip, born, last_.has_value());
  edge_ = {.id = clip.id, .came = now};
  add(now, {std::move(clip), paced_from, now});
}

void Splicer::from_mesh(Instant now, Clip clip, std::optional<SegmentId> follows) {
  const Instant paced_from = clock_.date_from_mesh(clip);
  mesh_ = {clip.id, clip.rung, now - paced_from, now};
  if (!follows) mesh_began_ = now;
  add(now, {std::move(clip), paced_from, now, true, follows});
}

void Splicer::tick(Instant now) {
  clock_.prune(now);
  advance(now);
}

void Splicer::advance(Instant now) {
  next_due_ = kNever;
  if (now - std::exchange(advanced_, now) > kFreeze && last_ && keeps_buffer())
    oldest_ = now - kOldestAfterFreeze;
  if (!mesh_is_sound_) reel_.keep_to_longer_rung();
  while (!reel_.empty()) {
    const Queued& next = reel_.first();
    const bool fits = !last_ || (next.id > last_->id && (next.keyframe || next.rung == rung()));
    if (const Instant due = fits ? due_at(now, next) : now; due - now >= 1ms) {
      next_due_ = due;
      return;
    }
    Queued taken = reel_.take_first();
    if (fits && is_playable(now, taken))
      play(now, std::move(taken));
    else if (fits)
      continuity_.note_drop();
  }
  if (ended_ || now - delay_ < end_) return;
  ended_ = true;
  driver_.break_off();
  driver_.note_news();
}

std::optional<SegmentId> Splicer::cut() {
  const Queued* point = reel_.cut_point();
  if (point == nullptr) return std::nullopt;
  const SegmentId id = point->id;
  reel_.cut(id);
  return id;
}

bool Splicer::mesh_suffices(Instant now) const {
  const auto next = mesh_flows(now) && playing(now) ? wanted(now) : std::nullopt;
  return next && next->rung == mesh_.rung && next->id > mesh_.id && mesh_.age <= delay_ + kSameMoment;
}

std::optional<Splicer::Place> Splicer::wanted(Instant now) const {
  const Queued* newest = last_in_row();
  const Instant oldest = std::max(now - (fixed_delay_ > 0ms ? kOldest : kOldestWanted), oldest_);
  if (newest == nullptr || newest->born <= oldest) return std::nullopt;
  return Place{newest->id + 1, newest->rung};
}

std::optional<Splicer::Place> Splicer::needed(Instant now, SegmentId mesh_needs) const {
  const auto next = wanted(now);
  if (!next || next->rung != mesh_.rung || mesh_needs <= next->id) return next;
  const Queued* joint = reel_.last_joint({next->id, mesh_needs}, next->rung);
  const Queued* last = joint != nullptr ? reel_.last_in_row(joint) : nullptr;
  if (last == nullptr || (last->rung == next->rung && last->id < mesh_needs))
    return Place{mesh_needs, next->rung};
  return Place{last->id + 1, last->rung};
}

Duration Splicer::buffer(Instant now) const { return last_ ? last_in_row()->paced_from + delay_ - now : 0ms; }

Duration Splicer::until_cut(Instant now) const {
  const Queued* point = reel_.cut_point();
  return point != nullptr ? point->paced_from + delay_ - now : 0ms;
}

bool Splicer::is_cramped_by(Instant now, Duration doubt) const {
  return doubt > kHarmlessDoubt && target(now) + doubt > kMostDelay;
}

void Splicer::add(Instant now, Queued segment) {
  if (last_) {
    // A later event may have lower numbers. A leap of our clock is no sign of one: it may only have been set.
    const bool is_behind = segment.id <= last_->id;
    if (segment.born - (is_behind ? leapt_ : 0ms) - last_->born > kOldest)
      last_.reset();
    else if (is_behind)
      return;
  }
  reel_.add(std::move(segment));
  advance(now);
}

void Splicer::hurry(Instant now) {
  const Duration aim = target(now);
  const bool is_late = delay_ > kLate && aim < kLate;
  if (!is_late && (now - began_ >= kHurry || delay_ <= aim + kFarBehind)) return;
  // Behind the mesh's segments, the viewer holds the cushion.
  const bool is_cushioned = keeps_buffer() && is_late && last_in_row()->from_mesh;
  const Duration needed = delay_ - buffer(now) + (is_cushioned ? 0ms : kHurryCushion);
  if (needed < (is_cushioned ? kLate : is_late ? kLadderDelay : aim)) delay_ = std::max(aim, needed);
}

void Splicer::play(Instant now, Queued segment) {
  const bool follows_on = goes_on(segment);
  continuity_.note_played(segment);
  if (segment.born - kLongestSilence > end_) {
    end_ = kNever;
    ended_ = false;
  }
  if (!follows_on) driver_.break_off();
  driver_.play(now, segment);

  // A viewer hurries at first.
  const bool has_met = now - segment.came < kSameMoment && now - mesh_began_ > kHurry;
  following_ = segment.from_mesh && least_delay_ == 0ms && (following_ || has_met || !follows_on);
  // A segment that came late has stopped the picture, and the delay has grown by as much.
  const Duration delay = following_ || !follows_on ? now - segment.paced_from
                                                   : std::max(delay_, segment.came - segment.paced_from);
  const Duration length = last_ ? std::clamp<Duration>(segment.paced_from - last_->paced_from, 0s, 1s) : 0s;
  const Duration glide = length * kStretchPercent / 100;
  delay_ =
      std::min(delay + std::clamp(target(now) - delay, -glide, glide), kMostDelay - excess_doubt(segment));

  if (now - std::exchange(played_, now) >= kLongestSilence) {
    began_ = now;
    driver_.note_news();
  }
  leapt_ = 0ms;
  segment.cargo.reset();
  last_ = std::move(segment);
}

Instant Splicer::due_at(Instant now, const Queued& next) {
  if (next.from_mesh && !goes_on(next)) return due_after_gap(now, next);
  if (next.from_mesh && following_) return now;
  if (!last_) return due_as_first(now, next);
  hurry(now);
  const Instant due = next.paced_from + delay_ - (next.from_mesh ? kSameMoment : 0ms);
  // An edge leaves out what has reached it late, and the mesh may yet bring that.
  if (!next.from_mesh && mesh_.id < next.id && !goes_on(next))
    return std::max(due, std::min(last_->paced_from + delay_ + kGapWait, mesh_.came + 2 * kGapWait));
  const bool leaves_mesh = last_->from_mesh && !next.from_mesh && next.rung != rung() && mesh_.id < next.id;
  return leaves_mesh && mesh_is_sound_ ? std::max(due, mesh_.came + kMeshPause) : due;
}

Instant Splicer::due_after_gap(Instant now, const Queued& next) const {
  const Instant filled = last_ && edge_.id < next.id
                             ? std::min(std::max(next.came + kGapWait, last_->paced_from + kMostDelay),
                                        edge_.came + 2 * kGapWait)
                             : now;
  return keeps_buffer() && played_ != kLongAgo ? std::max(filled, next.paced_from + kResumingDelay) : filled;
}

Instant Splicer::due_as_first(Instant now, const Queued& next) const {
  const bool lacks_cushion = (next.rung != kWholeStream || next.size > kLargeKeyframeBytes) &&
                             reel_.newest().paced_from - next.paced_from < kStartCushion;
  const Duration delay =
      std::min(std::min(fixed_delay_, kMostDelay) - kLongestLead, kMostDelay - excess_doubt(next));
  return std::max(next.paced_from + std::max(delay, keeps_buffer() ? kFirstDelay : 0ms),
                  lacks_cushion ? next.came + kLongestCushionWait : now);
}

bool Splicer::goes_on(const Queued& next) const {
  return last_ && (next.follows == last_->id || continuity_.goes_on(next));
}

// The viewer has judged its own segments. After a takeover, an edge may bring moments that have been shown.
bool Splicer::is_playable(Instant now, const Queued& next) const {
  if (next.born < oldest_) return false;
  if (next.from_mesh) return true;
  if (now - next.born > kOldest - excess_doubt(next)) return false;
  return goes_on(next) ||
         (next.keyframe && (!last_ || next.paced_from > last_->paced_from) && !continuity_.repeats(next));
}

Duration Splicer::target(Instant now) const {
  const Duration mesh = mesh_.age + (mesh_.rung == rung() ? 0ms : kOtherRungLead);
  const Duration own = rung() != kWholeStream ? kLadderDelay : kStreamDelay;
  // A viewer that still glides to the event's delay is awaited there. Both glide equally fast, so a page that
  // had come forward to meet it could never catch up with it again after a hiccup, and would keep the stream.
  const bool is_settled = mesh > fixed_delay_ - kInStep;
  const bool meets_mesh = mesh_flows(now) && is_settled && (mesh < kLate || !keeps_buffer());
  const Duration aim = meets_mesh ? mesh : fixed_delay_ > 0ms ? fixed_delay_ : own;
  return std::min(std::max(aim, least_delay_), kMostDelay);
}

}  // namespace mixcast::delivery
