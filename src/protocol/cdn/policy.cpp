#include "protocol/cdn/policy.h"

#include <cmath>

namespace mixcast::safety {
namespace {

// By this age the mesh has brought all but about one segment in a hundred.
constexpr Duration kPatience = 700ms;
// By this age a relay has a segment, and a cache need not wait for it.
constexpr Duration kAtRelay = 250ms;
constexpr Duration kLongestDelay = 1400ms;
// For a large segment on a connection that has been idle.
constexpr Duration kMargin = 150ms;
// What a browser opens to one site by HTTP/1.1.
constexpr std::size_t kMostOpen = 6;
constexpr int kMostTries = 2;
constexpr int kFailuresWhenDown = 3;
// For a net that is down, and for the start, which a cache keeps for that long.
constexpr Duration kRetry = 1s;
// From this far behind, the newest keyframe is less to fetch than all between.
constexpr Duration kOutOfTouch = 4s;
constexpr Duration kMemory = 2s;
constexpr double kCarryingShare = 0.2;

}  // namespace

std::vector<Policy::Fetch> Policy::plan(Instant now, const Need& need) {
  std::vector<Fetch> fetches;
  closed_ = need.closed;
  while (!closed_ && now >= may_ask_ && open_.size() < kMostOpen) {
    const auto object = next_object(now, need);
    if (!object) break;
    fetches.push_back(open_.emplace_back(Fetch{++last_id_, *object, now}));
    if (object->is_start()) may_start_ = kNever;
    if (failures_ >= kFailuresWhenDown) may_ask_ = now + kRetry;
  }
  return fetches;
}

void Policy::handle_answer(Instant now, int id, std::size_t bytes) {
  const auto found = std::ranges::find(open_, id, &Fetch::id);
  if (found == open_.end()) return;
  const Fetch fetch = *found;
  open_.erase(found);
  if (fetch.object.is_start()) may_start_ = now + kRetry;
  if (bytes == 0 || !has_come(now, fetch.object)) {
    ++failures_;
    if (fetch.object.first > store_.holdings().newest) dead_end_ = store_.holdings().newest;
    return;
  }
  failures_ = 0;
  may_ask_ = kLongAgo;
  bytes_ = recent_bytes(now) + static_cast<double>(bytes);
  delivered_ = now;
  if (!fetch.object.is_start()) fetch_time_ += (now - fetch.sent - fetch_time_) / 8;
}

// One that the cap keeps out asks for room for the whole stream, since it cannot know how much it would take.
Backing Policy::backing(Instant now) const {
  if (closed_) return {.claim = store_.stream_rate()};
  const Rate rate = Rate::of(std::llround(recent_bytes(now)), kMemory);
  if (failures_ >= kFailuresWhenDown) return {.claim = rate};
  return {.works = true,
          .carries = rate > store_.stream_rate() * kCarryingShare,
          .delay = {std::min(kPatience + lead(), kLongestDelay), kLongestDelay},
          .claim = rate};
}

bool Policy::is_lost(Instant now, const Need& need) const {
  if (newest() == nullptr || need.first == wire::kNoEnd) return true;
  const SegmentId id = newest()->header().id;
  return id < need.run || id == dead_end_ || now - newest()->born() > kOutOfTouch;
}

std::optional<Object> Policy::next_object(Instant now, const Need& need) const {
  if (!is_lost(now, need)) return first_overdue(now, need);
  return now >= may_start_ ? std::optional{Object{}} : std::nullopt;
}

std::optional<Object> Policy::first_overdue(Instant now, const Need& need) const {
  const Duration due = need.playing ? std::max(need.delay - lead(), kAtRelay) : kAtRelay;
  const Duration patience = need.in_step ? due : std::min(due, kPatience);
  // What is missing is dated by the next segment that is here, or else by the last.
  const HeldSegment* anchor = nullptr;
  const auto age = [&](SegmentId id) {
    return now - anchor->born() + store_.interval() * (anchor->header().id - id);
  };
  for (SegmentId id = std::max(need.first, need.run);; ++id) {
    if (anchor == nullptr || anchor->header().id < id) {
      const auto later = store_.from(id);
      const auto held =
          std::ranges::find_if(later, [&](const Store::Entry& each) { return is_held(each.id); });
      anchor = held != later.end() ? held->segment.get() : newest();
      // Numbers have jumped.
      if (anchor->header().id - id > store_.segments_in(kMaxDelay)) id = anchor->header().id;
    }
    if (age(id) < patience) return std::nullopt;
    if (is_held(id) || tries(now, id) >= kMostTries) continue;
    const Object batch{id - id % kBatch, kBatch};
    int wanted = 0;
    for (SegmentId each = id; batch.has(each); ++each) wanted += !is_held(each) && tries(now, each) == 0;
    const bool complete = age(batch.first + kBatch - 1) >= kAtRelay;
    return wanted >= kBatch - 1 && complete ? batch : Object{id, 1};
  }
}

// A batch may wait for its last segment, and TCP for a lost packet, longer than there is. So a request that
// is slow counts as only one try, and gets another beside it.
int Policy::tries(Instant now, SegmentId id) const {
  int tries = 0;
  for (const Fetch& fetch : open_) {
    if (fetch.object.has(id)) tries += now - fetch.sent < lead() ? kMostTries : 1;
  }
  return tries;
}

// A cache may serve true segments that are of no use.
bool Policy::has_come(Instant now, const Object& object) const {
  if (object.is_start()) return newest() != nullptr && now - newest()->born() < kOutOfTouch;
  const HeldSegment* last = store_.last_in_row(object.first);
  return last != nullptr && last->header().id >= object.first + object.count - 1;
}

const HeldSegment* Policy::newest() const {
  return is_held(store_.holdings().newest) ? store_.find(store_.holdings().newest) : nullptr;
}

bool Policy::is_held(SegmentId id) const {
  const HeldSegment* segment = store_.find(id);
  return segment != nullptr && segment->body();
}

// How long before it is played a segment must be asked for.
Duration Policy::lead() const { return 2 * fetch_time_ + kMargin; }

double Policy::recent_bytes(Instant now) const {
  return bytes_ * std::exp(-to_ms(now - delivered_) / to_ms(kMemory));
}

}  // namespace mixcast::safety
