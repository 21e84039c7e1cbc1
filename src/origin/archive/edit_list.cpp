#include "origin/archive/edit_list.h"

#include <map>
#include <ranges>
#include <set>
#include <unordered_map>

#include "base/term.h"
#include "media/alignment.h"
#include "origin/archive/events.h"
#include "origin/archive/gaps.h"
#include "origin/archive/kept/filler.h"

namespace mixcast {
namespace {

// Where the timestamps begin again with each round of a loop, a gap of just over a round looks like a small
// skip.
std::vector<Take> takes_of(const FrameIndex& index) {
  const std::vector<Take> takes = index.takes();
  const auto is_next_round = [](Take one, Take next) {
    return one.back().dts > next.front().dts && one.front().dts == next.front().dts &&
           one.front().picture == next.front().picture;
  };
  if (std::ranges::adjacent_find(takes, is_next_round) == takes.end()) return takes;
  std::vector<Take> pieces;
  for (Take rest : takes) {
    // Without a skip, the frames may only have been held up.
    const std::int64_t step = rest.size() > 1 ? rest[1].dts - rest[0].dts : 0;
    const auto pauses = [&](const VideoFrame& one, const VideoFrame& next) {
      return next.born - one.born > 1s && 2 * (next.dts - one.dts) > 3 * step;
    };
    for (; !rest.empty(); rest = rest.subspan(pieces.back().size())) {
      const auto last = std::ranges::adjacent_find(rest, pauses);
      pieces.emplace_back(rest.begin(), last == rest.end() ? last : last + 1);
    }
  }
  return pieces;
}

// Cuts runs into shots, and their segments at the borders of frames.
class Shots {
 public:
  void add_run(int term, SegmentId previous, Joint joint, std::span<const Clip> segments,
               const FrameIndex& index) {
    segments_ = segments;
    joint_ = joint;
    position_ = 0;
    const std::vector<Take> takes = takes_of(index);
    const std::int64_t lead_in = takes.empty() ? index.size() : takes.front().front().begin;
    const Part* last = segments.front().keyframe && joint != Joint::kExact ? nullptr : last_part_of(previous);
    const VideoFrame* follows = last != nullptr ? last->frame : nullptr;
    if (follows != nullptr && !takes.empty() && ticks_between(follows->dts, takes.front().front().dts) < 0)
      steps_back_ = true;
    if (last != nullptr && lead_in > 0 && !segments.front().keyframe) {
      const VideoFrame& frame = shared_frames_.emplace_back(go_on_from(*last, lead_in));
      add_shot({term, previous, {&frame, 1}, last->shot->timeline});
    }
    for (const Take& take : takes)
      add_shot({term, previous, take, take, {}, std::exchange(follows, nullptr)});
    if (position_ == index.size()) return;
    add_shot({term, previous});
    add_parts_until(index.size(), nullptr);
  }

  // Marks all as that stretch of kept input.
  std::vector<const Shot*> keep_as(std::size_t stretch) {
    std::vector<const Shot*> kept;
    for (Shot& shot : all_) {
      shot.kept = stretch;
      kept.push_back(&shot);
    }
    return kept;
  }

  // Whether two servers have stamped one picture differently, or one goes on from the other's very packet
  // with an earlier timestamp.
  [[nodiscard]] bool show_other_starts(const Recurring& recurring) const {
    std::unordered_map<std::uint64_t, std::int64_t> stamps;
    bool differ = false;
    for (const Shot& shot : all_) {
      for (const VideoFrame& frame : shot.take) {
        if (recurring.recurs(frame)) continue;
        differ |= ticks_between(stamps.emplace(frame.opening, frame.dts).first->second, frame.dts) != 0;
      }
    }
    return steps_back_ || (differ && stamps.size() > 1);  // Only one picture may be a still.
  }

  [[nodiscard]] const std::deque<Shot>& all() const { return all_; }

 private:
  // A successor may begin inside a frame. That is the same frame, in the positions of the successor's run.
  static VideoFrame go_on_from(const Part& last, std::int64_t end) {
    VideoFrame frame = *last.frame;
    for (std::int64_t* position : {&frame.begin, &frame.video_begin, &frame.video_end})
      *position -= last.position + static_cast<std::int64_t>(last.clip.size);
    frame.end = end;
    return frame;
  }

  [[nodiscard]] const Part* last_part_of(SegmentId id) const {
    for (const Shot& shot : std::views::reverse(all_)) {
      const auto after =
          std::ranges::upper_bound(shot.parts, id, {}, [](const Part& part) { return part.clip.segment; });
      if (after != shot.parts.begin() && after[-1].clip.segment == id)
        return after[-1].frame ? &after[-1] : nullptr;
    }
    return nullptr;
  }

  void add_shot(const Shot& shot) {
    all_.push_back(shot);
    if (position_ == 0) all_.back().joint = joint_;
    for (const VideoFrame& frame : shot.take) add_parts_until(frame.end, &frame);
  }

  void add_parts_until(std::int64_t end, const VideoFrame* frame) {
    while (position_ < end) {
      for (; rest_.size == 0; segments_ = segments_.subspan(1)) rest_ = segments_.front();
      Clip clip = rest_;
      clip.size = std::min<std::size_t>(rest_.size, end - position_);
      all_.back().parts.push_back({clip, &all_.back(), frame, position_});
      rest_ = {clip.segment, clip.offset + clip.size, rest_.size - clip.size, clip.born};
      position_ += static_cast<std::int64_t>(clip.size);
    }
  }

  std::deque<Shot> all_;
  std::deque<VideoFrame> shared_frames_;
  bool steps_back_ = false;
  // What is left of the run that is being cut.
  Clip rest_;
  std::span<const Clip> segments_;
  std::int64_t position_ = 0;
  Joint joint_ = Joint::kUnsaid;
};

// Of a shot that names no predecessor. Only an exact splice begins between keyframes.
bool follows_at_once(const Part& before, const Shot& shot) {
  if (!shot.parts.front().clip.keyframe) return true;
  if (before.frame == nullptr || shot.take.size() < 2) return false;
  const std::int64_t step = shot.take[0].dts - before.frame->dts;
  return step > 0 && 2 * step < 3 * (shot.take[1].dts - shot.take[0].dts);
}

bool continues(const Clip& before, const Clip& clip) {
  return before.segment == clip.segment && before.offset + before.size == clip.offset;
}

// Other events may lie between the two.
void add_guesses_at(const VideoFrame& one, const VideoFrame& other, std::vector<Guess>& guesses) {
  for (const Duration born : {one.born, other.born}) guesses.push_back({EventTime{born}, EventTime{born}});
}

void append(EditList& list, const Part& part) {
  const bool after_fill = !list.fills.empty() && list.fills.back().before_clip == list.clips.size();
  if (part.shot->kept == 0) {
    const bool joins = !after_fill && !list.clips.empty() && continues(list.clips.back(), part.clip);
    return joins ? void(list.clips.back().size += part.clip.size) : list.clips.push_back(part.clip);
  }
  const bool joins = after_fill && list.fills.back().stretch == part.shot->kept &&
                     continues(list.fills.back().clip, part.clip);
  joins ? void(list.fills.back().clip.size += part.clip.size)
        : list.fills.push_back({list.clips.size(), part.shot->kept, part.clip, part.goes_on});
}

}  // namespace

Segment cut_out(const Segment& segment, const Clip& clip) {
  const ByteView media = ByteView{segment.media}.subspan(clip.offset, clip.size);
  Segment cut{segment.id, segment.born, clip.keyframe, clip.size, {media.begin(), media.end()}};
  if (clip.offset == 0) cut.joint = segment.joint;
  return cut;
}

void Editor::add(const Segment& segment) {
  if (runs_.empty() || segment.id != runs_.back().segments.back().segment + 1 ||
      segment.joint != Joint::kUnsaid)
    runs_.push_back({segment.previous, segment.joint});
  runs_.back().add(segment);
}

std::size_t Editor::add_kept(std::span<const Segment> cuts, bool continues) {
  if (!continues) stretches_.push_back({.previous = cuts.front().previous});
  for (const Segment& cut : cuts) stretches_.back().add(cut);
  return stretches_.size();
}

void Editor::Run::add(const Segment& segment) {
  segments.push_back({segment.id, 0, segment.media.size(), segment.born, segment.keyframe});
  index.add(segment.media, segment.born.time_since_epoch(), segment.keyframe);
}

Duration Editor::Run::lateness(const Run& other, std::vector<Guess>& guesses) const {
  const auto fork = std::ranges::upper_bound(other.segments, previous, {}, &Clip::segment);
  if (previous == 0 || fork == other.segments.end()) return 0s;
  std::unordered_map<std::uint64_t, const VideoFrame*> theirs;  // None for a picture that recurs.
  for (const VideoFrame& frame : other.index.frames()) {
    if (!theirs.emplace(frame.picture, &frame).second) theirs[frame.picture] = nullptr;
  }
  for (const VideoFrame& frame : index.frames()) {
    const auto found = theirs.find(frame.picture);
    if (found == theirs.end() || found->second == nullptr) continue;
    const VideoFrame& twin = *found->second;
    const bool is_beyond = twin.born >= fork->born.time_since_epoch();
    if (twin.sound != frame.sound || (joint == Joint::kExact && !is_beyond)) continue;
    const Duration error = frame.born - twin.born;
    if (joint == Joint::kExact) return error;
    // What goes back before the fork is the same video shown again.
    if (!is_beyond || std::chrono::abs(error) <= kMostSkew) return 0s;
    // Nobody shows a video again while it runs, nor soon from its middle. Its beginning may come at any time.
    const bool is_at_once = segments.front().born < other.segments.back().born &&
                            segments.back().born.time_since_epoch() > twin.born;
    const bool ran_at_fork = std::ranges::any_of(other.index.takes(), [&](Take take) {
      return take.front().born < fork->born.time_since_epoch() && &twin <= &take.back();
    });
    const bool is_soon = std::chrono::abs(error) < kLongestBreak;
    if (is_soon && (is_at_once || ran_at_fork)) return error;
    if (is_soon || (ran_at_fork && frame.born < index.frames().front().born + kMostSkew))
      add_guesses_at(twin, frame, guesses);
    return 0s;
  }
  return 0s;
}

bool Editor::Run::leaps_from(const Run& other) const {
  if (joint != Joint::kLoose || previous != other.segments.back().segment || index.frames().empty() ||
      other.index.frames().empty())
    return false;
  const VideoFrame &last = other.index.frames().back(), &next = index.frames().front();
  const Duration step = ticks_between(last.dts, next.dts) * 1000 / kTsTicksPerSecond * 1ms;
  return step > 0s && step <= kMostSkew && next.born - last.born > kLongestBreak;
}

// Versions are looked for among similar births. A server that was cut off may have gone by another clock.
std::deque<Editor::Run> Editor::on_one_clock(std::vector<Guess>& guesses) const {
  std::deque<Run> runs;
  for (Run run : runs_) {
    for (const Run& other : runs) {
      if (run.leaps_from(other))
        add_guesses_at(other.index.frames().back(), run.index.frames().front(), guesses);
      const Duration error = run.lateness(other, guesses);
      if (std::chrono::abs(error) <= kMostSkew) continue;
      for (Clip& clip : run.segments) clip.born -= error;
      run.index.shift_births(-error);
      break;
    }
    runs.push_back(std::move(run));
  }
  return runs;
}

EditList Editor::finish() const {
  Recurring recurring;
  for (const Run& run : runs_) recurring.add(run.index.frames());
  EditList list;
  const std::deque<Run> runs = on_one_clock(list.guesses);
  Shots shots;
  int term = 0;
  for (Clip last; const Run& run : runs) {
    // An elected run that goes back in time is another origin's, even in numbers that were handed over.
    const Clip& first = run.segments.front();
    const bool elected = term_of(first.segment, first.born) != 0;
    term += elected && (is_new_term(last.segment, first.segment) || first.born < last.born);
    last = run.segments.back();
    shots.add_run(term, run.previous, run.joint, run.segments, run.index);
  }

  const bool same_starts = std::ranges::none_of(runs_, &FrameIndex::is_remuxed, &Run::index) &&
                           !shots.show_other_starts(recurring);
  Reel reel{std::move(recurring), same_starts};
  std::set<const Shot*> loose;  // Nothing is known to lead right up to them.
  for (const Shot& shot : shots.all()) {
    if (!reel.lay(shot)) loose.insert(&shot);
  }

  std::ranges::copy(reel.guesses(), std::back_inserter(list.guesses));
  std::vector<Part> parts = reel.parts();
  std::deque<Shots> kept;
  for (const Run& stretch : stretches_) {
    kept.emplace_back().add_run(0, 0, Joint::kUnsaid, stretch.segments, stretch.index);
    std::ranges::copy(fill_in(parts, kept.back().keep_as(kept.size()), stretch.previous,
                              stretch.index.is_remuxed() || !same_starts),
                      std::back_inserter(list.guesses));
  }

  std::map<const Shot*, std::size_t> breaks;  // The clips at which those begin.
  std::map<std::size_t, Hole> holes;
  Gaps gaps;
  for (const Part* before = nullptr; const Part& part : parts) {
    const bool opens_shot = part.position == part.shot->parts.front().position;
    const bool follows_gap = gaps.lies_before(part, part.shot->kept == 0 && !loose.contains(part.shot));
    append(list, part);
    if (follows_gap) list.gaps.push_back(list.clips.size() - (part.shot->kept == 0 ? 1 : 0));
    if (part.shot->kept != 0) continue;
    if (opens_shot && loose.contains(part.shot)) {
      const std::size_t at = breaks[part.shot] = list.clips.size() - 1;
      // An origin that was elected knowing of nothing before it cannot vouch for the gap.
      const bool knew_nothing =
          part.position == 0 && part.shot->previous == 0 && term_of(part.clip.segment, part.clip.born) != 0;
      if (knew_nothing && before != nullptr && !follows_at_once(*before, *part.shot))
        holes[at] = {at, part.clip.segment - 1};
    }
    before = &part;
  }

  for (const Shot& shot : shots.all()) {
    const Part& first = shot.parts.front();
    if (first.position != 0 || shot.previous == 0 || holds(shot.previous)) continue;
    if (const auto own = breaks.find(&shot); own != breaks.end()) {
      holes[own->second] = {own->second, shot.previous};
    } else if (const auto since = birth_before(shot.previous)) {
      // Another version is here at the end of what is missing, but it need not have all of it.
      for (const std::size_t at : std::views::values(breaks)) {
        if (at > 0 && list.clips[at].born > *since - kMostSkew &&
            list.clips[at - 1].born < first.clip.born + kMostSkew)
          holes.emplace(at, Hole{at, shot.previous});
      }
    }
  }
  for (const auto& [at, hole] : holes)
    at == 0 ? void(list.begins_after = hole.last_missing) : list.holes.push_back(hole);
  list.replaced = left_out_of(list.clips);
  list.two_muxers = shows_two_muxers();
  return list;
}

// Lost packets spoil only a few of the frames that two versions share.
bool Editor::shows_two_muxers() const {
  constexpr int kFewestUnlike = 3;
  std::unordered_map<std::uint64_t, const VideoFrame*> seen;
  for (const auto* all : {&runs_, &stretches_}) {
    for (const Run& run : *all) {
      int unlike = 0;  // Less those that are alike.
      for (const VideoFrame& frame : run.index.frames()) {
        const VideoFrame& twin = *seen.emplace(frame.picture, &frame).first->second;
        if (&twin != &frame && ticks_between(twin.dts, frame.dts) == 0 &&
            (twin.sound != 0 || frame.sound != 0))
          unlike += twin.sound != frame.sound ? 1 : -1;
      }
      if (unlike >= kFewestUnlike) return true;
    }
  }
  return false;
}

bool Editor::holds(SegmentId id) const {
  return std::ranges::any_of(runs_, [&](const Run& run) {
    return run.segments.front().segment <= id && id <= run.segments.back().segment;
  });
}

std::optional<EventTime> Editor::birth_before(SegmentId missing) const {
  for (const Run& run : std::views::reverse(runs_)) {
    if (run.segments.back().segment < missing) return run.segments.back().born;
  }
  return std::nullopt;
}

std::vector<SegmentRange> Editor::left_out_of(const std::vector<Clip>& clips) const {
  std::vector<SegmentId> used;
  for (const Clip& clip : clips) used.push_back(clip.segment);
  std::ranges::sort(used);
  std::vector<SegmentRange> ranges;
  for (const Run& run : runs_) {
    for (const Clip& each : run.segments) {
      if (std::ranges::binary_search(used, each.segment)) continue;
      if (ranges.empty() || ranges.back().last + 1 != each.segment) ranges.push_back({each.segment});
      ranges.back().last = each.segment;
    }
  }
  return ranges;
}

}  // namespace mixcast
