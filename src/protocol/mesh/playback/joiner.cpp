#include "protocol/mesh/playback/joiner.h"

#include "base/trace.h"

namespace mixcast {
namespace {

// After this long without a word, suppliers have dropped our orders.
constexpr Duration kAbsence = tuning::kLease;
// A fault may have been over for this long when the first answer comes.
constexpr Duration kUnnoticed = 400ms;
// Or for this much longer in a partition, where we call less often, or if no tracker is there to answer. To
// fetch too much costs a little delay; to fetch too little, all up to the next keyframe.
constexpr Duration kSlowReturn = 800ms;
// Two may come in a row. To wait out a longer cut by mistake would break promise 3.
constexpr Duration kLongestHiccups = 3s;
// For a keyframe, or a segment that has to be ordered twice.
constexpr Duration kFetchTime = 700ms;
// A backlog trickles through new windows. From this age on, it would come no sooner than the
// next keyframe, unless those are further apart than the usual two seconds.
constexpr Duration kLongBacklog = 1s;
constexpr Duration kRareKeyframes = 2500ms;

}  // namespace

Joiner::Joiner(Instant now, const Store& store, const std::vector<const Neighbor*>& neighbors,
               Playback& playback, const Transport& transport)
    : store_(&store),
      neighbors_(&neighbors),
      playback_(playback),
      transport_(transport),
      contact_(now),
      advanced_(now) {}

void Joiner::note_tracker(Instant now, Duration round_trip, Instant unanswered) {
  note_contact(now, now);
  if (now - back_ >= kAbsence) return;
  // A request that got through proves that the cut was over when it left, though a hiccup held it up.
  back_ = std::min(back_, now - std::min(round_trip, tuning::kLongestHiccup) - kUnnoticed / 2);
  // It may have been over ever since the last one that was lost. In a long cut they leave far apart.
  if (unanswered > now - tuning::kLongestHiccup) back_ = std::min(back_, unanswered);
}

void Joiner::note_datagram(Instant arrived, Duration queued) {
  if (arrived - contact_ > kAbsence && company_ < contact_) company_ = arrived;
  if (queued < kUnnoticed) return;
  const Instant sent = arrived - queued;
  held_from_ = sent < held_until_ + kUnnoticed ? std::min(held_from_, sent) : sent;
  held_until_ = arrived;
}

void Joiner::note_holdings(Instant now, const Neighbor& from) {
  // After a pause, adverts that have waited in the socket are old news.
  if (from.status_heard && now - *from.status_heard > kUnnoticed) return;
  if (!from.has_stream() || from.holdings.newest <= store_->holdings().newest) return;
  // Those who are cut off together go on telling each other of old segments.
  const int missed = store_->segments_in(now - store_->last_verified() - kAbsence);
  if (state_ == State::kPlaying && from.holdings.newest - store_->holdings().newest < missed) return;
  const Instant dialed = from.opened - from.path.round_trip();
  note_contact(now, from.opened > contact_ ? std::max(dialed - slow_return(), contact_) : now);
  // After a fault it asks for no more than was born since: a crowd that fetched older segments first would be
  // too late for both.
  if (state_ == State::kPlaying && playback_.lapsed(now)) {
    const Duration since = std::clamp<Duration>(now - back_ - from.offer.decode_age, 0ms, 1min);
    edge_ = std::max(edge_, from.holdings.newest - store_->segments_in(since));
  }
  if (state_ == State::kPlaying || state_ == State::kSuspended) return;
  if (!std::exchange(has_edge_, true)) edge_ = from.holdings.newest + 1;
  aim_at_keyframe(now, from);
}

void Joiner::note_verified(Instant now, const HeldSegment& segment) {
  const SegmentId id = segment.header().id;
  const Duration age = now - segment.born();
  // Those who are cut off together go on repairing each other's old segments.
  if (state_ != State::kPlaying || age < kAbsence) note_contact(now, now);
  const bool same_run = id - playback_.cursor() <= store_->segments_in(2 * kMaxDelay);
  if (state_ == State::kPlaying && segment.born() > playback_.calm_since() && !playback_.lapsed(now) &&
      same_run)
    playback_.jitter_buffer().note_decoded(now, age);
  // The neighbor that told us of the edge was lying.
  if (id + store_->segments_in(age + kAbsence) < edge_) edge_ = id;
}

void Joiner::follow_playback(SegmentId edge) {
  store_ = &playback_.store();
  edge_ = edge;
  target_.reset();
  if (!playback_.playing()) start_over(State::kFinding);
}

void Joiner::note_supply(bool in_reach, bool supplied) {
  supplied_ = supplied;
  if (in_reach && (!supplied || state_ == State::kFetching)) waited_ += tuning::kTick;
}

void Joiner::advance(Instant now) {
  // The process itself has not run.
  if (now - std::exchange(advanced_, now) > kAbsence) note_contact(now, now);
  if (state_ == State::kSuspended) return;
  if (state_ == State::kPlaying && !playback_.playing()) start_over(State::kFinding);
  if (now >= next_survey_) survey_neighbors(now);
  if (state_ == State::kPlaying) return pass_fault(now);
  choose_keyframe(now);
  if (ready(now)) begin(now);
}

void Joiner::survey_neighbors(Instant now) {
  std::vector<Duration> peaks;
  for (const Neighbor* neighbor : *neighbors_) peaks.push_back(neighbor->offer.peak_age);
  playback_.jitter_buffer().note_neighbors(std::move(peaks));
  const auto joins = [&](const Neighbor* each) {
    return each->status_heard && !each->offer.plays &&
           now - each->opened < tuning::kStatusPeriod + tuning::kTick / 2;
  };
  playback_.jitter_buffer().note_joiners(now, std::ranges::any_of(*neighbors_, joins));
  next_survey_ = now + tuning::kStatusPeriod;
}

void Joiner::begin(Instant now) {
  survey_neighbors(now);
  playback_.play_from(now, *target_, true);
  playback_.forgive_before(back_ = kLongAgo);
  state_ = State::kPlaying;
}

void Joiner::pass_fault(Instant now) {
  // A line that delivers what it held back had a hiccup, and all is still owed.
  const bool held_back = held_from_ < left_ + kUnnoticed && held_until_ > back_ - kUnnoticed;
  if (held_back && back_ - left_ < kLongestHiccups) back_ = kLongAgo;
  const bool silent = now - contact_ > patience();
  playback_.forgive_before(silent ? now : back_);
  // What a cut has made late says nothing about the line, so it is not taken for a peak.
  if (back_ + kUnnoticed > playback_.began() && !silent) playback_.catch_up(now);
  if (silent || !playback_.lapsed(now)) return;

  const auto held = store_->from(playback_.cursor());
  const auto first = std::ranges::find_if(
      held, [&](const Store::Entry& each) { return each.segment->body() && each.segment->born() > back_; });
  if (first == held.end()) return;
  const SegmentId owed = first->id - store_->segments_in(first->segment->born() - back_);
  edge_ = std::max(playback_.cursor(), std::clamp(edge_, owed - store_->segments_in(kUnnoticed), owed));
  // The silence may have been the origin's, and then this is the keyframe that it began with.
  for (const auto& [id, segment] : held) {
    if (id < edge_ && segment->header().keyframe && segment->born() > back_ - kAbsence) edge_ = id;
  }
  playback_.resume_at(now, edge_);
  playback_.forgive_before(back_ = kLongAgo);
}

void Joiner::suspend(bool suspended) {
  if (suspended == (state_ == State::kSuspended)) return;
  MIXCAST_TRACE("play.suspended", {"suspended", suspended});
  start_over(suspended ? State::kSuspended : State::kFinding);
}

void Joiner::start_over(State state) {
  state_ = state;
  target_.reset();
  has_edge_ = false;
  playback_.stop();
}

SegmentId Joiner::first_wanted() const {
  if (state_ == State::kPlaying && playback_.lapsed(advanced_)) return std::max(playback_.cursor(), edge_);
  return std::max(playback_.cursor(), target_.value_or(playback_.playing() ? 0 : wire::kNoEnd));
}

SegmentId Joiner::first_repaired() const {
  if (state_ == State::kFetching) return first_wanted();
  return std::max(playback_.cursor(), std::min(first_wanted(), edge_));
}

// Trackers answer a viewer that has merely lost its suppliers. If they too were silent, the fault was our
// own: a pause, a cut or a partition.
void Joiner::note_contact(Instant now, Instant at) {
  const Instant last = std::exchange(contact_, now);
  if (now - last <= patience()) return;
  // On the way back from a fault, another short silence changes nothing of what is owed.
  if (state_ == State::kPlaying && store_->last_verified() < back_ && now - last < tuning::kLongestHiccup)
    return;
  left_ = last;
  const bool partition = company_ > last && now - company_ > kUnnoticed;
  back_ = std::min(at, partition ? now - slow_return() : now) - kUnnoticed - transport_.reopening;
  if (state_ == State::kPlaying || !away(now)) return;
  has_edge_ = false;
  target_.reset();
}

void Joiner::aim(Instant now, SegmentId target) {
  if (std::exchange(target_, target) == target) return;
  MIXCAST_TRACE("play.aimed", {"segment", target});
  aimed_ = now;
}

// How long a silence must be to count as a fault. On a line that flaps, one jump would follow another, each
// to a new hole. So a viewer that holds much that it has not played sits out a short one.
Duration Joiner::patience() const {
  const HeldSegment* newest = store_->find(store_->holdings().newest);
  const bool holds_more =
      state_ == State::kPlaying && newest != nullptr && newest->born() > playback_.played_at() + kAbsence;
  return (holds_more ? tuning::kLongestHiccup : kAbsence) + store_->interval();
}

// In step there is no time to fetch more than is owed.
Duration Joiner::slow_return() const { return playback_.in_step() ? 0ms : kSlowReturn; }

bool Joiner::away(Instant now) const { return now - store_->last_verified() > kAbsence + store_->interval(); }

// A neighbor's word stands only until a packet of some keyframe has come.
void Joiner::aim_at_keyframe(Instant now, const Neighbor& from) {
  const wire::Holdings& held = from.holdings;
  const Duration age = from.offer.decode_age + held.since_keyframe * from.offer.interval;
  if (held.since_keyframe == UINT8_MAX || age > Playback::kLongestWait - kFetchTime ||
      held.newest - held.since_keyframe < playback_.cursor())
    return;
  if (transport_.windowed && age > kLongBacklog && age < kRareKeyframes) return;
  const SegmentId keyframe = held.newest - held.since_keyframe;
  if (!target_ || (store_->find(*target_) == nullptr && keyframe > *target_)) aim(now, keyframe);
  state_ = State::kFetching;
}

// The oldest that is under way. One that could have a cushion behind it takes over if it is verified, or if
// the older one is in the backlog: the lanes are quicker than upload that happens to be spare.
void Joiner::choose_keyframe(Instant now) {
  std::optional<SegmentId> best;
  for (const auto& [id, segment] : store_->from(playback_.cursor())) {
    const Duration age = now - segment->born();
    if (!segment->header().keyframe || age >= Playback::kLongestWait) continue;
    if (!best || (age > 2 * Playback::kCushion && (segment->body() || *best < edge_))) best = id;
  }
  // One that has been advertised may be on its way, while the next comes by the lanes.
  const bool awaited = target_ && store_->find(*target_) == nullptr && now - aimed_ < kAbsence;
  if (best && (!awaited || store_->find(*best)->body())) {
    aim(now, *best);
  } else if (!awaited) {
    target_.reset();
  }
  state_ = target_ ? State::kFetching : State::kFinding;
  // Repairing what it will never play would take upload that is short, or it would be playing.
  const SegmentId live = store_->holdings().newest - store_->segments_in(tuning::kStillLive);
  if (has_edge_) edge_ = std::max(edge_, std::min(live, target_.value_or(live)));
}

// Whether playback can go on from the target without a stumble.
bool Joiner::ready(Instant now) const {
  const HeldSegment* last = target_ ? store_->last_in_row(*target_) : nullptr;
  if (last == nullptr) return false;
  if (last->header().size == 0) return true;
  const Instant born = store_->find(*target_)->born();
  // The next keyframe may come too late, so a picture that stumbles is better than none.
  if (playback_.starts_late(now) && now - born > Playback::kLongestWait - Playback::kCushion) return true;
  // What is still missing must have time to come.
  const bool hole = last->header().id < store_->holdings().newest || now - last->born() > kAbsence;
  if (now - last->born() > playback_.deadline() / (hole ? 2 : 1)) return false;
  // Repair can carry a lane, but only as a last resort.
  if (!supplied_ && waited_ < tuning::kLongWait) return false;
  const Duration held = last->born() - born;
  // The edge has moved on since we were told of it.
  const SegmentId born_since = store_->segments_in(now - last->born() - kAbsence);
  const SegmentId to_come =
      std::max(std::max(edge_ - 1, store_->holdings().newest) - last->header().id, born_since);
  // With a third in hand, the rest of a backlog stays ahead if it comes at two thirds of the stream's pace.
  // What the lanes have brought lacks only a few packets, however long the keyframe took, so less will do.
  const bool ahead = *target_ < edge_
                         ? to_come <= 2 * store_->segments_in(held) && 3 * held >= 2 * (now - aimed_)
                         : to_come <= 6 * store_->segments_in(held);
  return held >= Playback::kCushion && (to_come <= store_->segments_in(Playback::kCushion) || ahead);
}

}  // namespace mixcast
