#include "mesh/playback/joiner.h"

#include "base/trace.h"

namespace mixcast {
namespace {

// After this long without a word, suppliers have dropped our orders.
constexpr Duration kAbsence = tuning::kLease;
// A fault may have been over for this long when the first answer comes.
constexpr Duration kUnnoticed = 400ms;
// A link may hold everything back for this long, and then deliver it. That is no fault, so nothing is
// skipped.
constexpr Duration kLongestHiccup = tuning::kLinkTimeout;
// Nobody minds a picture that hurries for 2 s after it has appeared.
constexpr Duration kHurry = 1800ms;
// For a keyframe, or a segment that has to be ordered twice.
constexpr Duration kFetchTime = 700ms;

}  // namespace

Joiner::Joiner(Instant now, const Store& store, const std::vector<Neighbor*>& neighbors, Playback& playback)
    : store_(store), neighbors_(neighbors), playback_(playback), contact_(now), advanced_(now) {}

void Joiner::note_holdings(Instant now, const Neighbor& from) {
  // After a pause, adverts that have waited in the socket are old news.
  if (from.status_heard && now - *from.status_heard > kUnnoticed) return;
  if (!from.has_stream() || from.holdings.newest <= store_.holdings().newest) return;
  note_contact(now, std::max(from.opened - from.round_trip, from.opened > contact_ ? contact_ : now));
  if (state_ == State::kResuming) return aim_at_gap(now, from);
  if (state_ == State::kPlaying || state_ == State::kSuspended) return;
  if (!std::exchange(has_edge_, true)) edge_ = from.holdings.newest + 1;
  aim_at_keyframe(now, from);
}

void Joiner::note_verified(Instant now, const HeldSegment& segment) {
  note_contact(now, now);
  if (state_ == State::kPlaying && segment.born() > began_)
    playback_.jitter_buffer().note_decoded(now, now - segment.born());
  // The repair of a segment from before a fault is no sign that the stream has come back.
  if (state_ == State::kResuming && !target_ && segment.born() > back_) aim(now, playback_.cursor());
  // The neighbor that told us of the edge was lying.
  if (const SegmentId id = segment.header().id;
      id + store_.segments_in(now - segment.born() + kAbsence) < edge_) {
    edge_ = id;
    if (state_ == State::kResuming) target_ = std::min(*target_, id);
  }
}

void Joiner::note_supply(bool in_reach, bool supplied) {
  supplied_ = supplied;
  if (in_reach && (!supplied || state_ == State::kFetching)) waited_ += tuning::kTick;
}

void Joiner::advance(Instant now) {
  // The process itself has not run.
  const bool paused = now - std::exchange(advanced_, now) > kAbsence;
  if (paused) note_contact(now, now);
  paused_ = paused || (paused_ && state_ == State::kResuming);
  if (state_ == State::kSuspended) return;
  if (state_ == State::kPlaying) {
    if (!away(now)) return;
    MIXCAST_TRACE("play.interrupted", {"next", playback_.cursor()});
    state_ = State::kResuming;
    strays_ = 0;
    left_off_ = store_.holdings().newest + 1;
    target_.reset();
    has_edge_ = false;
    return playback_.interrupt();
  }
  state_ == State::kResuming ? pass_lost_segments() : choose_keyframe(now);
  if (ready(now)) begin(now);
}

void Joiner::begin(Instant now) {
  JitterBuffer& buffer = playback_.jitter_buffer();
  if (!playback_.playing()) buffer.assume_peak(neighbors_peak());
  // Nothing was skipped, so the stream was merely late, and may be so again.
  if (playback_.playing() && *target_ <= left_off_)
    buffer.note_decoded(now, now - store_.find(*target_)->born());
  // After a fault, the time to hurry counts from the fault's end.
  const bool after_fault = playback_.playing() && now < back_ + kHurry;
  playback_.play_from(now, *target_, (after_fault ? back_ : now) + kHurry);
  state_ = State::kPlaying;
  began_ = now;
}

void Joiner::suspend(bool suspended) {
  if (suspended == (state_ == State::kSuspended)) return;
  MIXCAST_TRACE("play.suspended", {"suspended", suspended});
  state_ = suspended ? State::kSuspended : State::kFinding;
  target_.reset();
  has_edge_ = false;
  playback_.stop();
}

SegmentId Joiner::first_wanted() const {
  return std::max(playback_.cursor(), target_.value_or(playback_.playing() ? 0 : wire::kNoEnd));
}

SegmentId Joiner::pressing_until(Instant now) const {
  const HeldSegment* newest = store_.find(store_.holdings().newest);
  if (!playback_.playing() || newest == nullptr) return 0;
  const Duration due =
      state_ == State::kPlaying ? playback_.delay() - Playback::kCushion : playback_.deadline() - kFetchTime;
  return newest->header().id - store_.segments_in(due - (now - newest->born()));
}

// Trackers answer a viewer that has merely lost its suppliers. If they too were silent, the fault was our
// own: a pause, a cut or a partition.
void Joiner::note_contact(Instant now, Instant at) {
  if (now - std::exchange(contact_, now) <= kAbsence + store_.interval()) return;
  // On the way back from a fault, another short silence changes nothing of what is owed.
  if (state_ == State::kResuming && store_.last_verified() < back_ && now - back_ < kMaxDelay - kAbsence)
    return;
  back_ = at - kUnnoticed;
  if (state_ == State::kPlaying || !away(now)) return;
  has_edge_ = false;
  target_.reset();
}

void Joiner::aim(Instant now, SegmentId target) {
  if (std::exchange(target_, target) == target) return;
  MIXCAST_TRACE("play.aimed", {"segment", target});
  aimed_ = now;
}

bool Joiner::away(Instant now) const { return now - store_.last_verified() > kAbsence + store_.interval(); }

// A neighbor's word stands only until a packet of some keyframe has come.
void Joiner::aim_at_keyframe(Instant now, const Neighbor& from) {
  const wire::Holdings& held = from.holdings;
  const Duration age = from.offer.decode_age + held.since_keyframe * from.offer.interval;
  if (held.since_keyframe == UINT8_MAX || age > kMaxDelay - kFetchTime ||
      held.newest - held.since_keyframe < playback_.cursor())
    return;
  const SegmentId keyframe = held.newest - held.since_keyframe;
  if (!target_ || (store_.find(*target_) == nullptr && keyframe > *target_)) aim(now, keyframe);
  state_ = State::kFetching;
}

// After a fault it asks for no more than was born since: a crowd that fetched older segments first would be
// too late for both.
void Joiner::aim_at_gap(Instant now, const Neighbor& from) {
  const auto born_since = [&](Duration span) {
    return from.holdings.newest - store_.segments_in(std::max<Duration>(span - from.offer.decode_age, 0ms));
  };
  SegmentId owed = std::max(playback_.cursor(), born_since(std::min<Duration>(now - back_, 1min)));
  if (playback_.cursor() >= born_since(kLongestHiccup)) owed = playback_.cursor();
  // It was a hiccup that outlasted the links, so all is owed that can still be played.
  if (!paused_ && strays_ > wire::kLanes * 2)
    owed = std::min(owed, std::max(playback_.cursor(), born_since(playback_.deadline() - kFetchTime)));
  if (owed < born_since(playback_.deadline())) owed = born_since(kAbsence);
  // The first neighbor's word stands, unless it was far behind: it may be back from a fault itself.
  const bool behind = target_ && owed > *target_ + store_.segments_in(kAbsence) && away(now);
  if (std::exchange(has_edge_, true) && !behind) return;
  aim(now, owed);
  // Lanes bring as much as they can. If the fault was shared, one copy then serves a whole tree.
  edge_ = std::max(owed, born_since(kAbsence));
}

// The newest that is verified and could have a cushion behind it, or else the oldest that is under way.
void Joiner::choose_keyframe(Instant now) {
  std::optional<SegmentId> best;
  for (const auto& [id, segment] : store_.from(playback_.cursor())) {
    if (segment->header().keyframe && now - segment->born() < kMaxDelay &&
        (!best || (segment->body() && now - segment->born() > 2 * Playback::kCushion)))
      best = id;
  }
  // One that has been advertised may be on its way, while the next comes by the lanes.
  const bool awaited = target_ && store_.find(*target_) == nullptr && now - aimed_ < kAbsence;
  if (best && (!awaited || store_.find(*best)->body())) {
    aim(now, *best);
  } else if (!awaited) {
    target_.reset();
  }
  state_ = target_ ? State::kFetching : State::kFinding;
  // Repairing what it will never play would take upload that is short, or it would be playing.
  const SegmentId live = store_.holdings().newest - store_.segments_in(tuning::kStillLive);
  if (has_edge_) edge_ = std::max(edge_, std::min(live, target_.value_or(live)));
}

// Those that were given up, those that died with an origin, and numbers that it jumped over.
void Joiner::pass_lost_segments() {
  if (!target_) return;
  target_ = std::max(*target_, playback_.cursor());
  const auto later = store_.from(*target_);
  const auto holds = [&](const Neighbor* neighbor) { return neighbor->holdings.may_have(*target_); };
  if (later.empty() || later.front().id == *target_ || std::ranges::any_of(neighbors_, holds)) return;
  if (store_.holdings().newest > edge_ + store_.segments_in(Playback::kCushion)) target_ = later.front().id;
}

// The median, which no single liar moves. Joiners and the origin have none.
Duration Joiner::neighbors_peak() const {
  std::vector<Duration> peaks;
  for (const Neighbor* neighbor : neighbors_) {
    if (neighbor->offer.peak_age > 0ms) peaks.push_back(neighbor->offer.peak_age);
  }
  std::ranges::sort(peaks);
  return peaks.empty() ? 0ms : peaks[(peaks.size() - 1) / 2];
}

// Whether playback can go on from the target without a stumble.
bool Joiner::ready(Instant now) const {
  const HeldSegment* last = target_ ? store_.last_in_row(*target_) : nullptr;
  if (last == nullptr) return false;
  if (last->header().size == 0) return true;
  const Instant born = store_.find(*target_)->born();
  if (state_ == State::kResuming && now - born < playback_.least_delay()) return false;
  // The silence was a takeover's. What the old origin sent is played out first.
  const HeldSegment* next = store_.find(playback_.cursor());
  if (state_ == State::kResuming && is_new_term(playback_.cursor(), *target_) && next != nullptr &&
      next->body() && now - next->born() < playback_.delay() + Playback::kCushion)
    return false;
  // What is still missing must have time to come.
  const bool hole = last->header().id < store_.holdings().newest ||
                    (state_ != State::kResuming && now - last->born() > kAbsence);
  if (now - last->born() > playback_.deadline() / (hole ? 2 : 1)) return false;
  // Repair can carry a lane, but only as a last resort.
  if (state_ != State::kResuming && !supplied_ && waited_ < tuning::kLongWait) return false;
  const Duration held = last->born() - born;
  // The edge has moved on since we were told of it.
  const SegmentId born_since =
      state_ == State::kResuming ? 0 : store_.segments_in(now - last->born() - kAbsence);
  const SegmentId to_come =
      std::max(std::max(edge_ - 1, store_.holdings().newest) - last->header().id, born_since);
  // With a third in hand, the rest of a backlog stays ahead if it comes at two thirds of the stream's pace.
  const bool ahead = to_come <= 2 * store_.segments_in(held) && 3 * held >= 2 * (now - aimed_);
  return held >= Playback::kCushion && (to_come <= store_.segments_in(Playback::kCushion) || ahead);
}

}  // namespace mixcast
