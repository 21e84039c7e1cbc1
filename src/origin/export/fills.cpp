#include "origin/export/fills.h"

#include "origin/archive/kept/redundancy.h"

namespace mixcast {
namespace {

constexpr std::size_t kMostNamed = 3;
constexpr const char* kRemoved = "kept input was removed during the export, which may succeed next time";

bool ended_between(const Borders& borders, EventTime from, EventTime to) {
  const auto time = borders.times.lower_bound(from);
  return time != borders.times.end() && *time < to;
}

// Of a cut before the first clip. A lone origin's names the segment before it. With partners, it comes after
// all that is gone if that ends with an event, and it was read after that end.
bool is_pruned(const Held::Edge& cut, const EditList& list, const Borders& borders) {
  if (cut.previous != 0 || list.begins_after == 0) return cut.previous < list.begins_after;
  if (!borders.ends.contains(list.begins_after)) return !borders.breaks.contains(list.begins_after);
  return ended_between(borders, cut.born, list.clips.front().born);
}

std::size_t clips_before(const Held::Edge& cut, std::span<const Clip> clips) {
  const auto is_later = [&](const Clip& clip) {
    return cut.previous != 0 ? clip.segment > cut.previous : clip.born > cut.born;
  };
  return std::ranges::find_if(clips, is_later) - clips.begin();
}

// Between two events, only the time of the first one's end tells whose it is.
bool may_touch(const Held& lost, std::span<const Clip> clips, const ClipRange& range,
               const Borders& borders) {
  const std::size_t first = clips_before(lost.first, clips);
  const std::size_t last = clips_before(lost.last, clips);
  if (last < std::min(range.asked.edge, range.begin.clip) || first > range.end.clip) return false;
  const bool clock_was_behind = first > 0 && lost.last.born < clips[first - 1].born - kMostSkew;
  if (range.begin.clip == range.end.clip || clock_was_behind) return true;
  if (last <= range.begin.clip && range.is_after_break(lost.last.born)) return false;
  if (last <= range.begin.clip && range.begin.clip + range.begin.fill > 0)
    return !ended_between(borders, lost.last.born, clips[range.begin.clip].born);
  const bool is_beyond =
      first == range.end.clip && range.asked.numbers.last != SegmentRange{}.last && !range.later;
  return !is_beyond || !ended_between(borders, clips[first - 1].born, lost.first.born);
}

}  // namespace

void Fills::read(const Path& data, const Scope& scope, Editor& editor) {
  const auto add = [&](const Path& file, std::span<const Segment> cuts, bool continues) {
    const std::size_t stretch = editor.add_kept(cuts, continues);
    files_[{stretch, cuts.back().id}] = file;
    beginnings_.emplace(stretch, Held::Edge::of(cuts.front()));
  };
  const auto losses = read_kept(data, add, scope);
  losses ? void(losses_ = *losses) : void(troubles_.insert(losses.error()));
}

void Fills::drop_pruned(EditList& list, const Borders& borders) {
  std::erase_if(list.fills, [&](const Fill& fill) {
    return fill.before_clip == 0 && is_pruned(beginnings_.at(fill.stretch), list, borders);
  });
  std::erase_if(losses_, [&](const KeptLoss& loss) {
    return clips_before(loss.held.last, list.clips) == 0 && is_pruned(loss.held.first, list, borders);
  });
}

void Fills::choose(const EditList& list, const ClipRange& range, const Borders& borders) {
  std::size_t lost = 0;
  for (const KeptLoss& loss : losses_) {
    if (may_touch(loss.held, list.clips, range, borders) &&
        may_have_been_needed(loss, list, range.begin.clip, range.end.clip) && ++lost <= kMostNamed)
      troubles_.insert("of the kept input, " + loss.words);
  }
  if (lost > kMostNamed) troubles_.insert(fmt::format("{} files of kept input are lost in all", lost));
  const std::size_t clips = range.end.clip - range.begin.clip;
  if (range.is_open_ended && clips > 0 && range.end.clip == list.clips.size()) live_edge_ = clips;
  for (Fill fill : std::span{list.fills}.first(range.end.fill).subspan(range.begin.fill)) {
    fill.before_clip -= range.begin.clip;
    chosen_.push_back(fill);
  }
}

bool Fills::may_have_opened(const Event& event, const EditList& list, const Borders& borders) const {
  const std::size_t clip = event.keyframes.front().at.clip;
  return std::ranges::any_of(losses_, [&](const KeptLoss& loss) {
    const auto& [first, last] = loss.held;
    if (clips_before(first, list.clips) > clip || clips_before(last, list.clips) < event.edge) return false;
    const bool clock_was_ahead = clip < list.clips.size() && first.born > list.clips[clip].born;
    return clock_was_ahead || (first.born < event.began() && last.born >= event.began() - kLongestBreak &&
                               !ended_between(borders, last.born, event.began()));
  });
}

Result<> Fills::play(std::size_t clip, const SegmentVisitor& visit) {
  for (const Fill& fill : std::ranges::equal_range(chosen_, clip, {}, &Fill::before_clip)) {
    const Result<Segment> cut = load(fill);
    // A running server removes what it has published since. That leaves no hole at the very end.
    const bool is_live = clip == live_edge_ && chosen_.back().clip.born - fill.clip.born <= kMostSkew;
    if (!cut && is_live && was_removed(loaded_)) break;
    if (!cut) troubles_.insert(was_removed(loaded_) ? kRemoved : "of the kept input, " + cut.error());
    if (auto visited = cut ? visit(*cut) : Result<>{}; !visited) return visited;
  }
  return {};
}

Result<Segment> Fills::load(const Fill& fill) {
  const Path& file = files_.lower_bound({fill.stretch, fill.clip.segment})->second;
  if (std::exchange(loaded_, file) != file) chunk_ = read_chunk(file, kAllSynced);
  if (!chunk_) return fail("{}", chunk_.error());
  const std::vector<Segment>& cuts = chunk_->segments;
  const auto cut = std::ranges::lower_bound(cuts, fill.clip.segment, {}, &Segment::id);
  if (cut == cuts.end() || cut->id != fill.clip.segment) return fail("{} is damaged", file.string());
  return cut_out(*cut, fill.clip);
}

}  // namespace mixcast
