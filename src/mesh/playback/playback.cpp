#include "mesh/playback/playback.h"

#include <cmath>

namespace mixcast {
namespace {

// A missing segment holds up the next for this long, which still leaves that one on time.
constexpr Duration kGrace = 160ms;
// Later than this, a segment is old video.
constexpr Duration kLatest = 300ms;
static_assert(kMaxDelay + kLatest <= 6s - 200ms, "the clock may be off by a little");
constexpr Duration kLongestSilence = 3600ms;
// For this long, a joiner passes over a keyframe that it would stumble after.
constexpr Duration kChoosy = 7s;
// A segment that is still missing at this age may well never come.
constexpr Duration kOverdue = 1100ms;

}  // namespace

Playback::Playback(Instant now, const Store& store, std::deque<ViewerEvent>& events)
    : store_(store), events_(events), started_(now), speak_by_(now + kLongestSilence) {}

void Playback::advance(Instant now, EventTime clock, Duration delay) {
  while (!ended_ && step(now, clock, delay)) {
  }
  if (ended_ || !end_ || now < end_->second) return;
  skip_to(now, end_->first);
  end();
}

void Playback::break_silence(Instant now, std::string_view reason) {
  if (now >= speak_by_ && !ended_) announce_retry(now, {1s, std::string{reason}});
}

void Playback::announce_retry(Instant now, const RetryLater& retry) {
  events_.emplace_back(retry);
  speak_by_ = now + kLongestSilence;
}

void Playback::expect_end(SegmentId end, Instant by) {
  if (!end_ || end_->first != end) end_ = {end, by};
}

const HeldSegment* Playback::next_verified() const {
  for (const auto& [id, segment] : store_.from(cursor_)) {
    if (segment->body()) return segment.get();
  }
  return nullptr;
}

bool Playback::can_start_with(Instant now, const HeldSegment& segment, Duration delay) const {
  if (now - started_ > kChoosy) return true;
  // Where there is poison, a whole run of segments may be lost, and few neighbors have them to repair from.
  const Duration overdue = wary_ ? std::min(kOverdue, delay * 2 / 5) : kOverdue;
  const Instant horizon = std::max(segment.born() + 100ms, now - overdue);
  SegmentId expected = segment.header().id;
  const HeldSegment* last = &segment;
  for (const auto& [id, next] : store_.from(expected)) {
    if (id != expected++) return false;
    if (next->born() > horizon) return true;
    if (!next->body()) return false;
    last = next.get();
  }
  // Nothing at all has come of what follows, which is in order only if it is young, or the event is over.
  return last->born() + 2 * store_.interval() > horizon || last->header().size == 0;
}

// Whether it moved on.
bool Playback::step(Instant now, EventTime clock, Duration delay) {
  const HeldSegment* segment = next_verified();
  if (segment == nullptr) return false;
  const SegmentId id = segment->header().id;
  const Duration late = clock - segment->body()->born() - delay;
  const bool follows = !playing_ || id == cursor_;
  const bool pointless = !playing_ && !segment->header().keyframe && segment->header().size != 0;
  // After a fault or a long wait, it gives a late keyframe before them more time. But not all: a keyframe
  // that is next in line must still be playable when its turn comes.
  const Duration pass_at =
      interrupted_ || waited(now) > kChoosy ? kGrace / 2 : std::min<Duration>(1500ms - delay, 0ms);
  if (late < (pointless ? pass_at : follows ? 0ms : kGrace)) return false;

  if (segment->header().size == 0) {
    skip_to(now, id);
    end();
  } else if (!playing_ && (pointless || late > kGrace || !can_start_with(now, *segment, delay))) {
    cursor_ = id + 1;
  } else if (late > kLatest) {
    skip_to(now, id + 1);
  } else {
    skip_to(now, id);
    play(now, *segment, now + kLatest - late);
  }
  return true;
}

void Playback::play(Instant now, const HeldSegment& segment, Instant latest) {
  const wire::SegmentHeader& header = segment.header();
  const ByteView media = segment.body()->media();
  events_.emplace_back(Played{
      {header.id, segment.body()->born(), header.keyframe, header.size, Bytes(media.begin(), media.end())},
      latest});
  playing_ = true;
  cursor_ = header.id + 1;
  moved_ = now;
  speak_by_ = now + kLongestSilence;
  ++played_;
  on_time_share_ += (1 - on_time_share_) / 256;
}

void Playback::skip_to(Instant now, SegmentId next) {
  if (!playing_ || next <= cursor_) return;
  events_.emplace_back(Skipped{cursor_, next - 1});
  // Numbers jump when the origin restarts, and its segments may reach us before the news does.
  const SegmentId numbers = next - (run_ <= next ? std::max(cursor_, run_) : cursor_);
  const SegmentId count = std::min<SegmentId>(numbers, 2 * store_.segments_in(now - moved_) + 1);
  skipped_ += count;
  on_time_share_ *= std::pow(255.0 / 256, count);
  cursor_ = next;
  moved_ = now;
  speak_by_ = now + kLongestSilence;
}

void Playback::end() {
  ended_ = true;
  events_.emplace_back(Ended{});
}

}  // namespace mixcast
