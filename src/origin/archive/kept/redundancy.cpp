#include "origin/archive/kept/redundancy.h"

#include "media/skew.h"
#include "origin/archive/archive_reader.h"
#include "origin/archive/catalog.h"
#include "origin/join/tie.h"

namespace mixcast {
namespace {

// How far the segments must go on beyond a file of an input that is `skew` ahead or behind.
constexpr Duration reach_for(Duration skew) {
  return std::max(kMostSkew, skew + joiner::overlap_for_proof(skew) + 2 * kDatingDoubt);
}
constexpr Duration kLongestReach = reach_for(kMostSkew);

// Nothing unless the segments are unbroken from `reach` before the cuts to as long after, and have them all.
std::optional<Duration> skew_of_repeat(std::span<const Segment> cuts, std::span<const Segment> segments,
                                       Duration reach) {
  const EventTime from = cuts.front().born - reach;
  const EventTime to = cuts.back().born + reach;
  Editor editor;
  for (const Segment& segment : segments) {
    if (from <= segment.born && segment.born <= to) editor.add(segment);
  }
  const EditList alone = editor.finish();
  if (alone.clips.empty() || alone.clips.front().born > from + kDatingDoubt ||
      alone.clips.back().born < to - kDatingDoubt || alone.gaps.size() > 1 || !alone.guesses.empty() ||
      !alone.input_gaps.empty())
    return std::nullopt;
  // A seam is cut with the sound and the other rungs of both takes, as far as the keyframes around it.
  if (std::ranges::any_of(alone.clips, [](const Clip& clip) { return clip.seam != nullptr; }))
    return std::nullopt;
  const auto has_keyframe = [&](EventTime first, EventTime last) {
    return std::ranges::any_of(segments, [&](const Segment& each) {
      return each.keyframe && first <= each.born && each.born <= last;
    });
  };
  if (!has_keyframe(from, cuts.front().born) || !has_keyframe(cuts.back().born, to)) return std::nullopt;
  editor.add_kept(cuts, false);
  const EditList both = editor.finish();
  return both.fills.empty() ? std::optional{both.skew} : std::nullopt;
}

bool is_redundant(const Path& data, std::span<const ChunkSummary> chunks, const Path& file,
                  const Held& held) {
  const EventTime from = held.first.born - kLongestReach;
  const EventTime to = held.last.born + kLongestReach;
  SegmentRange numbers{SegmentRange{}.last, 0};
  for (const ChunkSummary& chunk : chunks) {
    if (chunk.head.born <= to && from <= chunk.last_born)
      numbers = {std::min(numbers.first, chunk.head.id), std::max(numbers.last, chunk.last)};
  }
  std::vector<Segment> near;
  const auto add = [&](const Segment& segment) {
    if (from <= segment.born && segment.born <= to) near.push_back(segment);
    return Result<>{};
  };
  if (numbers.last == 0 || !read_archive(data, add, numbers)) return false;
  const auto kept = read_chunk(file, held.last.id);
  return kept && kept->damage.empty() && !kept->segments.empty() &&
         kept->segments.back().id >= held.last.id && only_repeats(kept->segments, near);
}

}  // namespace

bool only_repeats(std::span<const Segment> cuts, std::span<const Segment> segments) {
  const auto skew = skew_of_repeat(cuts, segments, kMostSkew);
  return skew && (reach_for(*skew) == kMostSkew || skew_of_repeat(cuts, segments, reach_for(*skew)));
}

// A lone origin keeps only what had to wait, and so did every server before format 4.
bool may_repeat_segments(const Path& file, const Held& held) {
  return held.first.previous == 0 && held.last.born != Held{}.last.born &&
         !file.stem().string().ends_with("-3");
}

bool Thinner::step() {
  if (!retention_.keep_bytes && disk_.free_bytes(data_).value_or(kShortOfRoom) >= kShortOfRoom) return false;
  const auto chunks = summarize_archive(data_);
  if (!chunks || chunks->empty()) return false;
  const EventTime newest = std::ranges::max_element(*chunks, {}, &ChunkSummary::last_born)->last_born;
  for (const std::vector<Path>& files : by_writer(list_owed(data_).value_or(std::set<Path>{}))) {
    for (std::size_t i = 0; i + 1 < files.size(); ++i) {
      const auto needed = needed_.find(files[i]);
      const bool is_judged = needed != needed_.end() && newest < needed->second;
      const auto held = is_judged || size_of(files[i]) == 0 ? std::nullopt : read_held(files[i]);
      // Only the next file shows that a partner will not add to this one.
      if (!held || held->last.id + 1 != first_in_chunk(files[i + 1]) || held->last.born > newest - kMostSkew)
        continue;
      if (may_repeat_segments(files[i], *held) && is_redundant(data_, *chunks, files[i], *held)) {
        remove_kept(files[i]);
      } else {
        const EventTime reach = held->last.born + kLongestReach;
        needed_[files[i]] = newest < reach ? reach : EventTime::max();
      }
      return true;
    }
  }
  return false;
}

}  // namespace mixcast
