#include "origin/export/spare_losses.h"

#include <algorithm>

#include "media/skew.h"
#include "origin/archive/kept/redundancy.h"

namespace mixcast {
namespace {

constexpr std::size_t kMostNamed = 3;

// The segment before the list's first, if this folder has had it, or else 0.
SegmentId lost_before(const EditList& list, const Catalog& catalog) {
  if (list.clips.empty()) return 0;
  const SegmentId first = list.opening != 0 ? list.opening : list.clips.front().segment;
  const StoredRun& run = *catalog.run_below(first);
  if (first > run.first) return first - 1;
  return run.joint == Joint::kBeginsArchive ? 0 : run.previous;
}

std::size_t clips_before(const Held::Edge& cut, std::span<const Clip> clips) {
  const auto is_later = [&](const Clip& clip) {
    return cut.previous != 0 ? clip.segment > cut.previous : clip.born > cut.born;
  };
  return std::ranges::find_if(clips, is_later) - clips.begin();
}

// Between two events, only the time of the first one's end tells whose it is.
bool may_touch(const KeptLoss& loss, std::span<const Clip> clips, const ClipRange& range,
               const Catalog& catalog) {
  const Held& lost = loss.held;
  const bool is_unread = is_unread_input(loss.file);  // Its event may have nothing else.
  const std::size_t first = clips_before(lost.first, clips);
  const std::size_t last = clips_before(lost.last, clips);
  if (last < std::min(range.asked.edge, range.begin.clip) || first > range.end.clip) return false;
  const bool clock_was_behind = first > 0 && lost.last.born < clips[first - 1].born - kMostSkew;
  if (range.begin.clip == range.end.clip || clock_was_behind) return true;
  if (last <= range.begin.clip && range.is_after_break(lost.last.born)) return false;
  if (last <= range.begin.clip && (range.begin.clip + range.begin.fill > 0 || (is_unread && range.began)))
    return !catalog.ended_between(lost.last.born, clips[range.begin.clip].born);
  const bool is_beyond = first == range.end.clip && range.asked.last_slot != SIZE_MAX && !range.later;
  return !is_beyond || !catalog.ended_between(clips[first - 1].born, lost.first.born);
}

bool may_have_been_needed(const KeptLoss& loss, const EditList& list, const ClipRange& range,
                          const Catalog& catalog) {
  const std::size_t begin = range.begin.clip;
  const std::size_t end = range.end.clip;
  if (begin == end || !may_repeat_segments(loss.file, loss.held)) return true;
  const EventTime first = loss.held.first.born;
  const EventTime last = loss.held.last.born;
  const std::vector<Clip>& clips = list.clips;
  const bool was_pruned_into = begin == 0 && lost_before(list, catalog) != 0 && last >= clips[0].born;
  // An input that is ahead or behind reaches further than its births, and the tie at an edge needs as much
  // again.
  const Duration margin = kDatingDoubt - 2 * list.skew;
  const Duration at_end = is_unread_input(loss.file) ? -kDatingDoubt : margin;  // That begins at `last`.
  if ((first < clips[begin].born - margin && !was_pruned_into) || last > clips[end - 1].born + at_end)
    return true;
  const auto is_near = [&](EventTime from, EventTime to) {
    return from - kMostSkew <= last && first <= to + kMostSkew;
  };
  return std::ranges::any_of(list.gaps,
                             [&](std::size_t at) {
                               return begin < at && at < end && is_near(clips[at - 1].born, clips[at].born);
                             }) ||
         std::ranges::any_of(list.input_gaps, [&](EventTime at) { return is_near(at, at); });
}

}  // namespace

// A lone origin's cut names the segment before it. With partners, it comes after all that is gone if that
// ends with an event, and the cut was read after that end.
bool goes_with_lost_beginning(const Held::Edge& cut, const EditList& list, const Catalog& catalog) {
  const SegmentId lost = lost_before(list, catalog);
  if (cut.previous != 0 || lost == 0) return cut.previous < lost;
  return !catalog.has_border(lost, lost) || catalog.ended_between(cut.born, list.clips.front().born);
}

std::set<std::string> name_losses(std::span<const KeptLoss> losses, const EditList& list,
                                  const ClipRange& range, const Catalog& catalog) {
  std::set<std::string> named;
  std::size_t count = 0;
  for (const KeptLoss& loss : losses) {
    if (clips_before(loss.held.last, list.clips) == 0 &&
        goes_with_lost_beginning(loss.held.first, list, catalog))
      continue;
    if (may_touch(loss, list.clips, range, catalog) && may_have_been_needed(loss, list, range, catalog) &&
        ++count <= kMostNamed)
      named.insert(is_unread_input(loss.file) ? fmt::format("of the input after {}, {}",
                                                            to_local_time(loss.held.last.born), loss.words)
                                              : "of the kept input, " + loss.words);
  }
  if (count > kMostNamed) named.insert(fmt::format("{} files of kept input are lost in all", count));
  return named;
}

bool may_have_opened(std::span<const KeptLoss> losses, const Event& event, const EditList& list,
                     const Catalog& catalog) {
  const std::size_t clip = event.keyframes.front().at.clip;
  return std::ranges::any_of(losses, [&](const KeptLoss& loss) {
    const auto& [first, last] = loss.held;
    if (clips_before(first, list.clips) > clip || clips_before(last, list.clips) < event.edge) return false;
    const bool clock_was_ahead = clip < list.clips.size() && first.born > list.clips[clip].born;
    return clock_was_ahead || (first.born < event.began() && last.born >= event.began() - kLongestBreak &&
                               !catalog.ended_between(last.born, event.began()));
  });
}

}  // namespace mixcast
