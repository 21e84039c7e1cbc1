#include "standby/reserve.h"

#include <ranges>
#include <set>

#include "media/alignment.h"

namespace mixcast::standby {
namespace {

// Enough for the two inputs to overlap, whichever is ahead.
constexpr Duration kOverlap = kMostSkew + 2s;
constexpr std::int64_t kMostBytes = 128 << 20;
constexpr std::size_t kMostPublished = 4096;

}  // namespace

bool Reserve::add(Cut cut) {
  const std::int64_t position = index_.size();
  index_.add(cut.media, cut.born.time_since_epoch(), cut.keyframe);
  cuts_.push_back({std::move(cut), position});
  const auto is_old = [&](const Held& held) {
    return cuts_.back().cut.born - held.cut.born > kLongestKept || position - held.position > kMostBytes;
  };
  for (; is_old(cuts_.front()); cuts_.pop_front()) next_ -= next_ > 0;
  index_.forget_before(cuts_.front().position);
  return index_.skips_from(position);
}

bool Reserve::note_published(const Segment& segment) {
  const bool highest = published_.empty() || segment.id > published_.rbegin()->first;
  latest_birth_ = std::max(latest_birth_, segment.born);
  published_.emplace(segment.id, segment);
  std::erase_if(published_, [&](const auto& entry) {
    return latest_birth_ - entry.second.born > kOverlap && &entry.second != last_published();
  });
  if (published_.size() > kMostPublished) published_.erase(published_.begin());
  return highest;
}

Reserve::Splice Reserve::splice(Duration offset, Instant fallback, bool same_run) {
  std::optional<Reach> furthest;
  for (const Segment* last : same_run ? std::vector{last_published()} : ends_of_versions()) {
    const Reach reach = reach_of(*last, offset);
    const auto rank = [](const Reach& each) {
      return std::pair{each.position, each.splice == Splice::kExact};
    };
    if (!furthest || rank(reach) >= rank(*furthest)) furthest = reach;
  }
  const Reach reach = furthest.value_or(Reach{first_born_after(fallback)});
  if (reach.position > index_.size()) return Splice::kNotYet;

  const bool exact = reach.splice == Splice::kExact;
  if (exact) split_at(reach.position);
  const auto first = std::ranges::find_if(cuts_, [&](const Held& held) {
    return held.position >= reach.position && (exact || held.cut.keyframe);
  });
  if (!exact && first == cuts_.end()) return Splice::kNotYet;
  next_ = first - cuts_.begin();
  spliced_after_ = reach.segment;
  return reach.splice;
}

std::optional<Cut> Reserve::poll_cut() {
  return next_ < cuts_.size() ? std::optional{cuts_[next_++].cut} : std::nullopt;
}

const Segment* Reserve::before(const Segment& segment) const {
  const auto found = published_.find(segment.previous);
  return found != published_.end() && found->first < segment.id ? &found->second : nullptr;
}

// The segments that no other follows, lowest first.
std::vector<const Segment*> Reserve::ends_of_versions() const {
  std::set<const Segment*> followed;
  for (const Segment& segment : std::views::values(published_)) followed.insert(before(segment));
  std::vector<const Segment*> ends;
  for (const Segment& segment : std::views::values(published_)) {
    if (!followed.contains(&segment)) ends.push_back(&segment);
  }
  return ends;
}

Reserve::Reach Reserve::reach_of(const Segment& last, Duration offset) const {
  std::vector<const Segment*> version;
  for (const Segment* each = &last; each != nullptr; each = before(*each)) version.push_back(each);
  FrameIndex published;
  for (const Segment* each : std::views::reverse(version))
    published.add(each->media, each->born.time_since_epoch() - offset, each->keyframe);
  const std::vector<Take> takes = published.takes();
  const Take theirs = takes.empty() ? Take{} : takes.back();

  const Instant born{last.born.time_since_epoch() - offset};
  Reach reach{first_born_after(born), oldest_birth() < born ? Splice::kOtherEncoder : Splice::kAtKeyframe,
              last.id};
  for (const Take& ours : index_.takes()) {
    const auto shift = align(theirs, ours);
    if (!shift) continue;
    const auto [index, found] = find_frame(ours, theirs.back().dts + *shift);
    if (index == ours.size()) {  // More has been published than this take has.
      const bool behind = ours.back().end == index_.size();
      reach = {std::max(reach.position, ours.back().end + behind), Splice::kAtKeyframe, last.id};
      continue;
    }
    const bool complete = ours[index].end < index_.size();
    const std::int64_t end = found ? end_of(theirs.back(), ours[index], complete) : ours[index].begin;
    const bool held = end >= cuts_.front().position;
    return {end, found && held ? Splice::kExact : Splice::kAtKeyframe, last.id};
  }
  return reach;
}

std::int64_t Reserve::first_born_after(Instant time) const {
  const auto first = std::ranges::find_if(cuts_, [&](const Held& held) { return held.cut.born > time; });
  return first == cuts_.end() ? index_.size() : first->position;
}

void Reserve::split_at(std::int64_t position) {
  const auto after = std::ranges::upper_bound(cuts_, position, {}, &Held::position);
  if (after == cuts_.begin()) return;
  auto& [cut, begin] = after[-1];
  const std::int64_t kept = position - begin;
  if (kept == 0 || kept >= std::ssize(cut.media)) return;
  Cut rest{cut.born, false, cut.size - kept, {cut.media.begin() + kept, cut.media.end()}};
  cut.media.resize(cut.size = kept);
  cuts_.insert(after, {std::move(rest), position});
}

}  // namespace mixcast::standby
