#include "origin/export/fills.h"

#include "media/skew.h"
#include "origin/export/spare_losses.h"

namespace mixcast {
namespace {

constexpr const char* kRemoved = "kept input was removed during the export, which may succeed next time";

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

void Fills::drop_pruned(EditList& list, const Catalog& catalog) {
  std::erase_if(list.fills, [&](const Fill& fill) {
    return fill.before_clip == 0 && goes_with_lost_beginning(beginnings_.at(fill.stretch), list, catalog);
  });
}

void Fills::choose(const EditList& list, const ClipRange& range) {
  const std::size_t clips = range.end.clip - range.begin.clip;
  if (range.is_open_ended && clips > 0 && range.end.clip == list.clips.size()) live_edge_ = clips;
  for (Fill fill : std::span{list.fills}.first(range.end.fill).subspan(range.begin.fill)) {
    fill.before_clip -= range.begin.clip;
    chosen_.push_back(fill);
  }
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
