#include "recording/fills.h"

#include "archive/kept/files.h"

namespace mixcast {

void Fills::read(const Path& data, Editor& editor) {
  const auto add = [&](const Path& file, std::span<const Segment> cuts, bool continues) {
    files_[{editor.add_kept(cuts, continues), cuts.back().id}] = file;
  };
  const Result<> read = list_kept(data).and_then([&](const auto& files) { return read_kept(files, add); });
  if (!read) trouble_ = read.error();
}

void Fills::choose(const EditList& list, const ClipRange& range) {
  clips_ = range.end.clip - range.begin.clip;
  for (Fill fill : std::span{list.fills}.first(range.end.fill).subspan(range.begin.fill)) {
    fill.before_clip -= range.begin.clip;
    chosen_.push_back(fill);
  }
}

Result<> Fills::play(std::size_t clip, const SegmentVisitor& visit) {
  for (const Fill& fill : std::ranges::equal_range(chosen_, clip, {}, &Fill::before_clip)) {
    const Segment* cut = load(fill);
    // A running server removes what it has published since. That leaves no hole at the very end.
    if (cut == nullptr && clip < clips_) trouble_ = "kept input was removed during the export";
    if (cut == nullptr) break;
    if (auto visited = visit(cut_out(*cut, fill.clip)); !visited) return visited;
  }
  return {};
}

const Segment* Fills::load(const Fill& fill) {
  const Path& file = files_.lower_bound({fill.stretch, fill.clip.segment})->second;
  if (std::exchange(loaded_, file) != file) cuts_ = read_chunk(file).value_or(Chunk{}).segments;
  const auto cut = std::ranges::lower_bound(cuts_, fill.clip.segment, {}, &Segment::id);
  return cut != cuts_.end() && cut->id == fill.clip.segment ? &*cut : nullptr;
}

}  // namespace mixcast
