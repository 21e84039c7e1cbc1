#include "origin/failover/reserve.h"

#include <ranges>
#include <set>

#include "media/restamp.h"
#include "origin/join/resume.h"

namespace mixcast::standby {
namespace {

// Enough for the two inputs to overlap, whichever is ahead.
constexpr Duration kOverlap = kMostSkew + 2s;
constexpr Duration kHabit = 30s;
// Between keyframes. Up to this, a takeover keeps promise 3 without an exact splice.
constexpr Duration kAdvisedInterval = 2s;
// No muxer holds audio back for so long.
constexpr Duration kAroundSplice = 3s;
// A lower rung's keyframe is held for less than this, where the input has lost the top rung's.
constexpr Duration kHeldKeyframe = 600ms;
constexpr Duration kTieInterval = 4s;
constexpr Duration kUntiedInterval = 500ms;
constexpr std::int64_t kMostBytes = 128 << 20;
constexpr std::size_t kMostPublished = 4096;

bool begins_picture(const Segment& segment) {
  joiner::PictureIndex index;
  index.add(segment.media, {});
  return !index.pictures().empty();
}

bool begins_with_lower_rung(const Cut& cut, const ProgramTables& tables) {
  const std::vector<ElementaryStream> videos = tables.videos();
  if (videos.size() < 2) return false;
  for (const TsPacket packet : ts_packets(cut.media)) {
    const auto video = std::ranges::find(videos, packet.pid(), &ElementaryStream::pid);
    if (video != videos.end() && packet.dts()) return video != videos.begin();
  }
  return false;
}

// The best tie of that published shot: a proved one, and of a loop's rounds the nearest.
auto best_tie(const auto& fits, joiner::Shot theirs) {
  decltype(fits.data()) best = nullptr;
  const auto rank = [](const auto& fit) {
    const auto [index, found] = joiner::find_picture(fit.ours, fit.theirs.back().dts + fit.offset);
    const bool is_past = index == fit.ours.size();
    return std::tuple{is_past || !fit.tie->unique, !fit.tie->proved,
                      fit.tie->proved ? 0 : std::chrono::abs(fit.tie->skew) / 500ms, !found};
  };
  for (const auto& fit : fits) {
    if (fit.tie && fit.theirs.data() == theirs.data() && (best == nullptr || rank(fit) <= rank(*best)))
      best = &fit;
  }
  return best;
}

}  // namespace

void Reserve::align_timestamps(Cut& cut) {
  for (std::size_t at = 0; at < cut.media.size(); at += kTsPacketBytes) {
    const ByteSpan bytes = ByteSpan{cut.media}.subspan(at, kTsPacketBytes);
    const TsPacket packet{bytes};
    tables_.observe(packet);
    const ElementaryStream* video =
        correction_ != 0 ? tables_.first(ElementaryStream::Kind::kVideo) : nullptr;
    if (video != nullptr && packet.pid() == video->pid && packet.dts() && comes_by_rtmp() &&
        announce_break(bytes)) {
      shift_ += std::exchange(correction_, 0);
      tie_->offset = 0;
    }
    if (shift_ != 0 && !comes_by_rtmp()) shift_ = 0;
    if (shift_ != 0) shift_timestamps(bytes, shift_);
  }
}

bool Reserve::add(Cut cut, bool by_packets, bool publishing) {
  bool lacks_packets = false;
  for (ByteView rest = cut.media; rest.size() >= kTsPacketBytes; rest = rest.subspan(kTsPacketBytes))
    lacks_packets |= continuity_.follows_gap(TsPacket{rest.first(kTsPacketBytes)});
  const std::int64_t position = index_.size();
  index_.add(cut.media, cut.born.time_since_epoch());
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

void Reserve::forget_input() {
  cuts_.clear();
  next_ = 0;
  lead_.reset();
  index_.forget_before(index_.size());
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

void Reserve::part_from(const std::function<bool(EventId)>& has_ended) {
  for (Segment& segment : std::views::values(published_)) {
    if (segment.media.empty() || !has_ended(segment.run.event)) continue;
    segment.media = {};
    tie_.reset();
    is_tied_ = false;
    correction_ = 0;
  }
}

void Reserve::keep_tie(Duration offset) {
  if (published_.empty() || cuts_.empty()) return;
  // A late input reaches the published pictures even while no more are published.
  const EventTime time =
      std::max(latest_birth_, EventTime{cuts_.back().cut.born.time_since_epoch() + offset});
  if (time < tie_sought_ + (is_tied_ ? kTieInterval : kUntiedInterval)) return;
  tie_sought_ = time;
  const Version theirs = version_until(*last_published(), offset);
  const std::vector<joiner::Picture> ours = index_.pictures();
  const std::vector<Fit> fits = fit(theirs, ours);
  const Fit* best = fits.empty() ? nullptr : best_tie(fits, theirs.shots.back().shot);
  is_tied_ = best != nullptr && best->tie->proved;
  if (!is_tied_) return;
  // A tie from before our timestamps last leapt says nothing of them now.
  const bool is_current = best->ours.back().end == index_.size();
  if (is_current || shift_ == 0) tie_ = best->tie;
  const std::int64_t error = ticks_between(best->tie->offset, 0);
  is_tied_ = is_current && !(comes_by_rtmp() && std::abs(error) > joiner::kRounding);
  correction_ = is_current && !is_tied_ ? error : 0;
}

Reserve::Splice Reserve::splice(Duration offset, Instant fallback, bool same_run) {
  correction_ = 0;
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

  const bool exact = reach.splice == Splice::kExact || reach.splice == Splice::kLikely;
  if (exact) split_at(reach.position);
  const auto reached = std::ranges::lower_bound(cuts_, reach.position, {}, &Held::position);
  const auto may_be_out = [&](const Cut& cut) {
    return reach.segment != 0 && cut.born - reached->cut.born < kHeldKeyframe &&
           begins_with_lower_rung(cut, tables_);
  };
  const auto first = std::find_if(reached, cuts_.end(), [&](const Held& held) {
    return exact || (held.cut.keyframe && !may_be_out(held.cut));
  });
  if (!exact && first == cuts_.end()) return Splice::kNotYet;
  next_ = first - cuts_.begin();
  spliced_after_ = reach.segment;
  lead_.reset();
  if (!reach.lead.empty() && reach.lead.size() <= kMaxSegmentBytes)
    lead_ = Cut{cuts_[std::min(next_, cuts_.size() - 1)].cut.born, false, reach.lead.size(), reach.lead};
  return reach.splice;
}

void Reserve::step_back(Duration by) {
  if (lead_) return;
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
  if (input_between(from, from + std::ssize(theirs)) != theirs) return;

  std::vector<Held> recut;
  for (std::int64_t position = begin; const Segment* each : again) {
    const Held& held = *std::prev(std::ranges::upper_bound(cuts_, position, {}, &Held::position));
    const TakeOffset source = held.cut.source.plus(position - held.position);
    recut.push_back({{held.cut.born, each->keyframe, each->size, each->media, source}, position});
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
  if (lead_) return std::exchange(lead_, {});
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

// Each server's timestamps may have a start of their own, so a shot ends at a splice too.
Reserve::Version Reserve::version_until(const Segment& last, Duration offset) const {
  std::deque<const Segment*> segments;
  for (const Segment* each = &last; each != nullptr; each = before(*each)) segments.push_front(each);
  Version version;
  joiner::PictureIndex index;
  std::vector<std::int64_t> ends;
  for (TakeId take{}; const Segment* each : segments) {
    const bool changes_take = each->source && std::exchange(take, each->source.take) != each->source.take;
    if (each->joint != Joint::kUnsaid || changes_take) ends.push_back(index.size());
    index.add(each->media, each->born.time_since_epoch() - offset);
    version.media.insert(version.media.end(), each->media.begin(), each->media.end());
  }
  ends.push_back(index.size());
  const std::vector<joiner::Picture> pictures = index.pictures();
  for (auto begin = pictures.begin(); const std::int64_t position : ends) {
    const auto end = std::ranges::lower_bound(pictures, position, {}, &joiner::Picture::video_begin);
    const std::vector<joiner::Picture>& run = version.runs.emplace_back(std::exchange(begin, end), end);
    for (const joiner::Shot shot : joiner::shots_of(run))
      version.shots.push_back({shot, run, index.is_remuxed()});
  }
  return version;
}

// In the order of our shots.
std::vector<Reserve::Fit> Reserve::fit(const Version& theirs, std::span<const joiner::Picture> ours) const {
  std::vector<Fit> fits;
  std::vector<joiner::Tie> ties;
  for (const joiner::Shot shot : joiner::shots_of(ours)) {
    for (const joiner::Side& each : theirs.shots) {
      const auto tie = joiner::find_tie(each, {shot, ours, index_.is_remuxed()}, tie_);
      if (tie) ties.push_back(*tie);
      if (const auto offset = tie ? tie->offset : joiner::offset_on_one_clock(each.shot, shot))
        fits.push_back({each.shot, shot, *offset, tie});
    }
  }
  std::erase_if(fits, [&](const Fit& each) { return each.tie && joiner::is_other_round(*each.tie, ties); });
  return fits;
}

// Nothing if our input has a gap where theirs ends.
std::optional<Reserve::Reach> Reserve::reach_by_tie(const Version& theirs, const Fit& fit) const {
  const joiner::Picture& last = fit.theirs.back();
  const Splice splice = fit.tie->proved ? Splice::kExact : Splice::kLikely;
  const auto [index, found] = joiner::find_picture(fit.ours, last.dts + fit.offset);
  if (index == fit.ours.size() && fit.ours.back().end == index_.size())
    return Reach{index_.size() + 1, splice};
  if (!found) return std::nullopt;
  const joiner::Picture& twin = fit.ours[index];
  if (twin.video_begin < cuts_.front().position) return Reach{twin.end};
  const std::int64_t from = std::min(first_born_after(Instant{twin.born - kAroundSplice}), twin.video_begin);
  const auto next =
      twin.end < index_.size() ? std::optional<std::size_t>{(&twin + 1)->video_begin - from} : std::nullopt;
  const std::int64_t to = std::max<std::int64_t>(first_born_after(Instant{twin.born + kAroundSplice}),
                                                 next ? from + *next + kTsPacketBytes : twin.end);
  const ByteView published = theirs.media;
  auto resumption = joiner::resume({published.first(last.video_begin), published.subspan(last.video_begin)},
                                   input_between(from, to), twin.video_begin - from, next, fit.offset);
  if (!resumption) return Reach{twin.end};
  return Reach{from + static_cast<std::int64_t>(resumption->position), splice, 0,
               std::move(resumption->lead)};
}

// Where our input lacks the last published picture: how much of it lies before that, or -1 if it is another
// encoder's. A shot that shares no picture with theirs counts only after all those that do, since timestamps
// may step back.
std::int64_t Reserve::reach_by_timestamps(std::span<const Fit> fits, joiner::Shot last) const {
  std::int64_t shared = -1;
  std::int64_t guessed = -1;
  for (const auto& [theirs, ours, offset, tie] : fits) {
    const std::size_t index =
        joiner::find_picture(ours, theirs.back().dts + offset + kTsTicksPerSecond / 200).index;
    const bool is_behind = index == ours.size() && ours.back().end == index_.size() && !index_.is_remuxed();
    if (!tie && theirs.data() != last.data() && !is_behind) continue;
    if (tie || index == ours.size()) {
      const std::int64_t beyond = ours.back().end + (ours.back().end == index_.size());
      shared = std::max(shared, index < ours.size() ? ours[index].begin : beyond);
      guessed = -1;
    } else if (guessed < 0) {
      guessed = ours[index].begin;
    }
  }
  return std::max(shared, guessed);
}

Reserve::Reach Reserve::reach_of(const Segment& last, Duration offset) const {
  const Version theirs = version_until(last, offset);
  const std::vector<joiner::Picture> ours = index_.pictures();
  const std::vector<Fit> fits = fit(theirs, ours);
  const joiner::Shot last_shot = theirs.shots.empty() ? joiner::Shot{} : theirs.shots.back().shot;
  const Fit* best = best_tie(fits, last_shot);
  if (auto reach = best != nullptr ? reach_by_tie(theirs, *best) : std::nullopt) {
    reach->segment = last.id;
    return *reach;
  }
  const std::int64_t end = reach_by_timestamps(fits, last_shot);
  // What they have had since the last shot that both have may still be on its way to us.
  Duration lateness = tie_ ? tie_->skew : 0s;
  std::int64_t earliest = 0;  // By the births, since timestamps that jump in only one input mislead.
  bool fits_last = false;
  for (const Fit& each : fits) {
    fits_last = fits_last || each.theirs.data() == last_shot.data();
    if (!each.tie) continue;
    lateness = each.tie->skew;
    if (!each.tie->equal_timestamps)
      earliest = first_born_after(Instant{last.born.time_since_epoch() - offset + each.tie->skew});
  }
  const bool is_placed = best != nullptr && best->ours.back().dts > last_shot.back().dts + best->offset;
  if (end >= 0 && fits_last) return {is_placed ? end : std::max(end, earliest), Splice::kAtKeyframe, last.id};
  // An encoder that has reconnected to us sent nothing here while it fed the other server.
  const Instant born{last.born.time_since_epoch() - offset + std::clamp<Duration>(lateness, 0s, kMostSkew)};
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

Bytes Reserve::input_between(std::int64_t from, std::int64_t to) const {
  Bytes media;
  auto held = std::ranges::upper_bound(cuts_, from, {}, &Held::position) - 1;
  const std::int64_t begin = held->position;
  for (; held != cuts_.end() && held->position < to; ++held)
    media.insert(media.end(), held->cut.media.begin(), held->cut.media.end());
  return {media.begin() + (from - begin), media.begin() + (to - begin)};
}

void Reserve::split_at(std::int64_t position) {
  const auto after = std::ranges::upper_bound(cuts_, position, {}, &Held::position);
  if (after == cuts_.begin()) return;
  auto& [cut, begin] = after[-1];
  const std::int64_t kept = position - begin;
  if (kept == 0 || kept >= std::ssize(cut.media)) return;
  Cut rest{
      cut.born, false, cut.size - kept, {cut.media.begin() + kept, cut.media.end()}, cut.source.plus(kept)};
  cut.media.resize(cut.size = kept);
  cuts_.insert(after, {std::move(rest), position});
}

}  // namespace mixcast::standby
