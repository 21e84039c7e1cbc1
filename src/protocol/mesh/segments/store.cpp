#include "protocol/mesh/segments/store.h"

namespace mixcast {
namespace {

// The longest delay at well over 100 segments a second.
constexpr std::size_t kMaxSegments = 1024;

Duration plausible(Duration interval) { return std::clamp<Duration>(interval, 4ms, 1s); }

}  // namespace

HeldSegment* Store::find(SegmentId id) const {
  const std::size_t at = position(id);
  return at < entries_.size() && entries_[at].id == id ? entries_[at].segment.get() : nullptr;
}

HeldSegment* Store::add(Instant now, const Channel& channel, const wire::SegmentHeader& header,
                        Instant born) {
  auto at = entries_.begin() + static_cast<std::ptrdiff_t>(position(header.id));
  if (at == entries_.end() || at->id != header.id) {
    if (entries_.size() == kMaxSegments) return nullptr;
    if (header.id > holdings_.newest) last_new_ = now;
    at = entries_.insert(at, Entry{.id = header.id});
  }
  at->segment = std::make_unique<HeldSegment>(channel, header, born, lean_);
  const HeldSegment* before = at == entries_.begin() ? nullptr : std::prev(at)->segment.get();
  Burst burst = before != nullptr ? before->burst().next(born - before->born(), header.size, stream_rate_)
                                  : Burst{}.next(0ms, header.size, stream_rate_);
  burst.interval = interval_;
  at->segment->set_burst(burst);
  return at->segment.get();
}

void Store::note_verified(Instant now, const HeldSegment& segment) {
  const SegmentId id = segment.header().id;
  if (id > holdings_.newest) note_newest(segment);
  if (holdings_.newest - id < 64) holdings_.bits |= std::uint64_t{1} << (holdings_.newest - id);
  if (segment.header().keyframe && id > newest_keyframe_) {
    // Numbers jump where the origin was away.
    const bool follows =
        keyframe_born_ && id - newest_keyframe_ <= 2 * segments_in(segment.born() - *keyframe_born_);
    if (follows) keyframe_interval_ = segment.born() - *keyframe_born_;
    newest_keyframe_ = id;
    keyframe_born_ = segment.born();
  }
  holdings_.since_keyframe = std::min<SegmentId>(holdings_.newest - newest_keyframe_, UINT8_MAX);
  add_to_runs(id);
  advertise_runs();

  // It falls fast and rises slowly, so that keyframes and repairs do not count as typical.
  const Duration change = now - segment.born() - decode_age_;
  if (last_verified_ == kLongAgo) {
    decode_age_ += change;
  } else if (segment.burst().calm()) {
    decode_age_ += change < 0ms ? change / 4 : std::min<Duration>(change / 8, 6ms);
  }
  last_verified_ = now;
}

void Store::hear_pace(Rate rate, Duration interval) {
  if (last_verified_ != kLongAgo || rate == Rate{}) return;
  stream_rate_ = rate;
  interval_ = plausible(interval);
}

void Store::forget_holdings() {
  holdings_ = {.since_keyframe = UINT8_MAX};
  runs_.clear();
  last_verified_ = kLongAgo;
}

void Store::drop(SegmentId id) {
  std::erase_if(entries_, [&](const Entry& entry) { return entry.id == id; });
}

void Store::drop_expired(Instant now) {
  const Instant time = now - kMaxDelay - tuning::kOverdue - tuning::kTick;
  for (const auto& [id, segment] : entries_) {
    if (!segment->body()) continue;
    if (segment->born() >= time) break;
    expired_ = id;
  }
  drop_born_before(time);
}

void Store::drop_born_before(Instant time) {
  // Births rise with numbers, unless a neighbor made them up. Those go with the next true one, or from the
  // end.
  const auto old = [&](const Entry& entry) { return has_expired(entry.id) || entry.segment->born() < time; };
  entries_.erase(entries_.begin(), std::ranges::find_if_not(entries_, old));
  while (!entries_.empty() && old(entries_.back())) entries_.pop_back();
  // Or others who are back from the same fault would take these for recent, and order them.
  if (entries_.empty()) holdings_.bits = 0;
  const SegmentId oldest = entries_.empty() ? wire::kNoEnd : entries_.front().id;
  std::erase_if(runs_, [&](const Run& run) { return run.last < oldest; });
  if (!runs_.empty()) runs_.front().first = std::max(runs_.front().first, oldest);
  advertise_runs();
}

std::span<const Store::Entry> Store::from(SegmentId id) const {
  return std::span{entries_}.subspan(position(id));
}

const HeldSegment* Store::last_in_row(SegmentId id) const {
  const HeldSegment* last = nullptr;
  for (const Entry& entry : from(id)) {
    if (entry.id != id++ || !entry.segment->body()) break;
    last = entry.segment.get();
  }
  return last;
}

std::size_t Store::position(SegmentId id) const {
  if (entries_.empty() || id > entries_.back().id) return entries_.size();
  // Recent numbers are nearly always consecutive.
  const auto behind = static_cast<std::size_t>(entries_.back().id - id);
  if (behind < entries_.size() && entries_[entries_.size() - 1 - behind].id == id)
    return entries_.size() - 1 - behind;
  return std::ranges::lower_bound(entries_, id, {}, &Entry::id) - entries_.begin();
}

void Store::add_to_runs(SegmentId id) {
  auto run = std::ranges::lower_bound(runs_, id - 1, {}, &Run::last);
  if (run == runs_.end() || run->first > id + 1) run = runs_.insert(run, {id, id});
  *run = {std::min(run->first, id), std::max(run->last, id)};
  if (const auto next = run + 1; next != runs_.end() && next->first == run->last + 1) {
    run->last = next->last;
    runs_.erase(next);
  }
}

// The oldest: holes are mended oldest first, so those are the longest.
void Store::advertise_runs() {
  holdings_.runs.clear();
  for (const Run& run : runs_) {
    const SegmentId first = holdings_.newest - run.first;
    if (first < 64 || holdings_.runs.size() == holdings_.runs.capacity()) break;
    if (first > UINT16_MAX) continue;
    holdings_.runs.push_back(
        {static_cast<std::uint16_t>(first), static_cast<std::uint16_t>(holdings_.newest - run.last)});
  }
}

void Store::note_newest(const HeldSegment& segment) {
  const SegmentId step = segment.header().id - holdings_.newest;
  if (step < 64) interval_ += (plausible((segment.born() - newest_born_) / step) - interval_) / 16;
  holdings_.bits = step < 64 ? holdings_.bits << step : 0;
  holdings_.newest = segment.header().id;
  newest_born_ = segment.born();
  headroom_ = segment.body()->headroom();
  // An origin that has just started does not know it yet.
  if (const Rate rate = segment.body()->stream_rate(); rate > Rate{}) stream_rate_ = rate;
}

}  // namespace mixcast
