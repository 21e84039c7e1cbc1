#include "origin/failover/reserve.h"

#include <ranges>
#include <set>

#include "media/aac_packets.h"
#include "media/alignment.h"

namespace mixcast::standby {
namespace {

// Enough for the two inputs to overlap, whichever is ahead.
constexpr Duration kOverlap = kMostSkew + 2s;
constexpr Duration kHabit = 30s;
// Between keyframes. Up to this, a takeover keeps promise 3 without an exact splice.
constexpr Duration kAdvisedInterval = 2s;
// They last over 2 s, and no muxer holds sound back for so long.
constexpr std::size_t kSoundCuts = 128;
constexpr std::int64_t kMostBytes = 128 << 20;
constexpr std::size_t kMostPublished = 4096;

bool begins_picture(const Segment& segment) {
  FrameIndex index;
  index.add(segment.media, {}, true);
  return !index.frames().empty();
}

}  // namespace

bool Reserve::add(Cut cut, bool by_packets, bool publishing) {
  bool lacks_packets = false;
  for (ByteView rest = cut.media; rest.size() >= kTsPacketBytes; rest = rest.subspan(kTsPacketBytes))
    lacks_packets |= continuity_.follows_gap(TsPacket{rest.first(kTsPacketBytes)});
  const std::int64_t position = index_.size();
  index_.add(cut.media, cut.born.time_since_epoch(), cut.keyframe);
  cuts_.push_back({std::move(cut), position});
  const auto is_old = [&](const Held& held) {
    const bool is_owed = publishing && next_ == 0;
    return (!is_owed && cuts_.back().cut.born - held.cut.born > kLongestKept) ||
           position - held.position > kMostBytes;
  };
  for (; is_old(cuts_.front()); cuts_.pop_front()) next_ -= next_ > 0;
  index_.forget_before(cuts_.front().position);
  return index_.skips_from(position) || (by_packets && lacks_packets);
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
  sound_ahead_ = exact ? find_sound_ahead() : std::nullopt;
  return reach.splice;
}

std::optional<Cut> Reserve::find_sound_ahead() const {
  std::deque<const Segment*> version{&published_.at(spliced_after_)};
  while (version.size() < kSoundCuts && before(*version.front()) != nullptr)
    version.push_front(before(*version.front()));
  Bytes theirs, ours;
  for (const Segment* each : version) theirs.insert(theirs.end(), each->media.begin(), each->media.end());
  for (std::size_t i = next_ - std::min(next_, kSoundCuts); i < next_; ++i)
    ours.insert(ours.end(), cuts_[i].cut.media.begin(), cuts_[i].cut.media.end());
  const Bytes sound = sound_ahead(theirs, ours);
  if (sound.empty() || sound.size() > kMaxSegmentBytes) return std::nullopt;
  return Cut{cuts_[std::min(next_, cuts_.size() - 1)].cut.born, false, sound.size(), sound};
}

void Reserve::step_back(Duration by) {
  if (sound_ahead_) return;
  std::deque<const Segment*> again{&published_.at(spliced_after_)};
  while (again.back()->born - again.front()->born < by && before(*again.front()) != nullptr)
    again.push_front(before(*again.front()));
  // Viewers place a run by its first picture.
  while (again.size() > 1 && !begins_picture(*again[1])) again.pop_front();
  // The segment that we go on from is compared too, since theirs may have a gap after it.
  Bytes theirs;
  for (const Segment* each : again) theirs.insert(theirs.end(), each->media.begin(), each->media.end());
  const std::int64_t from = (next() != nullptr ? cuts_[next_].position : index_.size()) - std::ssize(theirs);
  const std::int64_t begin = from + std::ssize(again.front()->media);
  const SegmentId after = again.front()->id;
  again.pop_front();
  if (again.empty() || from < cuts_.front().position) return;
  const std::size_t count = cuts_.size();
  split_at(begin);
  next_ += cuts_.size() - count;
  const auto first = std::ranges::lower_bound(cuts_, begin, {}, &Held::position);
  const auto end = cuts_.begin() + static_cast<std::ptrdiff_t>(next_);
  Bytes ours;
  for (auto held = std::ranges::upper_bound(cuts_, from, {}, &Held::position) - 1; held != end; ++held)
    ours.insert(ours.end(), held->cut.media.begin(), held->cut.media.end());
  if (!std::ranges::equal(ByteView{ours}.last(theirs.size()), theirs)) return;

  std::vector<Held> recut;
  for (std::int64_t position = begin; const Segment* each : again) {
    const Instant born = std::prev(std::ranges::upper_bound(cuts_, position, {}, &Held::position))->cut.born;
    recut.push_back({{born, each->keyframe, each->size, each->media}, position});
    position += std::ssize(each->media);
  }
  next_ = first - cuts_.begin();
  cuts_.insert(cuts_.erase(first, end), recut.begin(), recut.end());
  spliced_after_ = after;
}

bool Reserve::is_outrun(Duration offset) const {
  const Segment* last = last_published();
  if (last == nullptr || cuts_.empty()) return last != nullptr;
  const Reach reach = reach_of(*last, offset);
  const bool later = Instant{last->born.time_since_epoch() - offset} > cuts_.back().cut.born + kUsualSkew;
  return reach.position > index_.size() || (reach.splice != Splice::kExact && later);
}

std::optional<Cut> Reserve::poll_cut() {
  if (sound_ahead_) return std::exchange(sound_ahead_, {});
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

// Of the version that ends with `last`. Each server's timestamps may have a start of their own, so a take
// ends at a splice too.
std::vector<Take> Reserve::takes_until(const Segment& last, Duration offset, FrameIndex& index) const {
  std::vector<const Segment*> version;
  for (const Segment* each = &last; each != nullptr; each = before(*each)) version.push_back(each);
  std::vector<std::int64_t> splices;
  for (const Segment* each : std::views::reverse(version)) {
    if (each->joint != Joint::kUnsaid) splices.push_back(index.size());
    index.add(each->media, each->born.time_since_epoch() - offset, each->keyframe);
  }
  std::vector<Take> takes;
  for (Take rest : index.takes()) {
    for (const std::int64_t position : splices) {
      const auto later = std::ranges::lower_bound(rest, position, {}, &VideoFrame::video_begin);
      if (later == rest.begin() || later == rest.end()) continue;
      takes.emplace_back(rest.begin(), later);
      rest = {later, rest.end()};
    }
    takes.push_back(rest);
  }
  return takes;
}

// The position in our input at which their take ends, if the pictures show it. Of a loop's rounds, the
// nearest.
std::optional<std::int64_t> Reserve::end_of_twin(Take theirs) const {
  std::optional<std::int64_t> end;
  for (Duration least = Duration::max(); const Take& ours : index_.takes()) {
    const auto alignment = align(theirs, ours);
    if (!alignment || alignment->skew >= least) continue;
    const auto [index, found] = find_frame(ours, theirs.back().dts + alignment->offset);
    const bool behind = alignment->confirmed && index == ours.size() && ours.back().end == index_.size();
    if (!behind && !(found && (alignment->confirmed || ours[index].opening == theirs.back().opening)))
      continue;
    end = behind ? index_.size() + 1 : end_of(theirs.back(), ours[index], ours[index].end < index_.size());
    // Another muxer may have put more before its last tables than ours has before the next picture.
    if (!behind && ours[index].end < index_.size()) end = std::min(*end, (&ours[index] + 1)->video_begin);
    least = alignment->skew;
  }
  return end;
}

// Where our input lacks the last published frame: how much of it lies before that, or -1 if it is another
// encoder's. A take that shares no frame with theirs counts only after all those that do, since timestamps
// may step back.
std::int64_t Reserve::reach_by_timestamps(std::span<const Take> theirs) const {
  std::int64_t shared = -1;
  std::int64_t guessed = -1;
  for (const Take& ours : index_.takes()) {
    const std::int64_t beyond = ours.back().end + (ours.back().end == index_.size());
    for (const Take& each : theirs) {
      const auto alignment = align(each, ours);
      if (!alignment || (!alignment->confirmed && &each != &theirs.back())) continue;
      const std::size_t index =
          find_frame(ours, each.back().dts + alignment->offset + kTsTicksPerSecond / 200).index;
      if (alignment->confirmed) {
        shared = std::max(shared, index < ours.size() ? ours[index].begin : beyond);
        guessed = -1;
      } else if (index == ours.size()) {
        shared = std::max(shared, beyond);
        guessed = -1;
      } else if (guessed < 0) {
        guessed = ours[index].begin;
      }
    }
  }
  return std::max(shared, guessed);
}

// By the last frame of a take that both have. What they have had since may still be on its way to us.
Duration Reserve::lateness_against(std::span<const Take> theirs) const {
  Duration lateness{};
  for (const Take& each : theirs) {
    for (const Take& ours : index_.takes()) {
      const auto alignment = align(each, ours);
      if (!alignment || !alignment->confirmed) continue;
      if (const auto [index, found] = find_frame(ours, each.back().dts + alignment->offset); found)
        lateness = std::clamp<Duration>(ours[index].born - each.back().born, 0s, kMostSkew);
    }
  }
  return lateness;
}

Reserve::Reach Reserve::reach_of(const Segment& last, Duration offset) const {
  FrameIndex published;
  const std::vector<Take> theirs = takes_until(last, offset, published);
  if (const auto end = theirs.empty() ? std::nullopt : end_of_twin(theirs.back()))
    return {*end, *end >= cuts_.front().position ? Splice::kExact : Splice::kAtKeyframe, last.id};
  const std::int64_t end = reach_by_timestamps(theirs);
  const auto fits_last = [&](const Take& ours) { return align(theirs.back(), ours).has_value(); };
  if (end >= 0 && std::ranges::any_of(index_.takes(), fits_last)) return {end, Splice::kAtKeyframe, last.id};
  // An encoder that has reconnected to us sent nothing here while it fed the other server.
  const Instant born{last.born.time_since_epoch() - offset + lateness_against(theirs)};
  const bool ran_beside = std::max(end, first_born_after(born - kMostSkew)) < first_born_after(born);
  return {std::max(end, first_born_after(born)), ran_beside ? Splice::kOtherEncoder : Splice::kAtKeyframe,
          last.id};
}

Instant Reserve::next_keyframe_after(Instant time) const {
  Instant last = kLongAgo;
  Duration interval = kLongestKept;
  for (const Held& held : cuts_) {
    if (!held.cut.keyframe) continue;
    if (held.cut.born > time) return held.cut.born;
    if (last != kLongAgo) interval = held.cut.born - last;
    last = held.cut.born;
  }
  return last == kLongAgo ? kNever : last + interval;
}

// Cuts in the picture bring keyframes too. Only an interval that has long been the usual one and the longest
// is the encoder's own.
Duration Reserve::keyframe_interval() const {
  std::vector<Instant> births;
  for (const Held& held : cuts_) {
    if (held.cut.keyframe) births.push_back(held.cut.born);
  }
  if (births.size() < 2) return kLongestKept;
  std::vector<Duration> intervals;
  for (std::size_t i = 1; i < births.size(); ++i) intervals.push_back(births[i] - births[i - 1]);
  std::ranges::sort(intervals);
  const bool is_usual = births.back() - births.front() >= kHabit &&
                        intervals.back() - intervals[intervals.size() / 2] < kUsualSkew;
  return is_usual ? intervals.back() : std::max(intervals.back(), kAdvisedInterval);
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
