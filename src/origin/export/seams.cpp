#include "origin/export/seams.h"

namespace mixcast {
namespace {

constexpr SegmentId kReadAtOnce = 1024;

}  // namespace

Seams::Seams(std::span<const Seam> seams, ClipReader read, SegmentVisitor visit, joiner::Stamps stamps)
    : read_(std::move(read)), visit_(std::move(visit)), stitcher_(stamps) {
  for (const Seam& seam : seams) {
    // The edit list may have moved a run's births to another clock.
    const bool is_spare = seam.new_after.front().stretch != 0;
    seams_[{seam.first.segment, is_spare ? seam.first.born : EventTime{}, seam.first.size}] = &seam;
  }
}

Result<> Seams::add(const Segment& clip) {
  for (const EventTime born : {clip.born, EventTime{}}) {
    const auto found = seams_.extract({clip.id, born, clip.size});
    if (found.empty()) continue;
    const Seam& seam = *found.mapped();
    stitcher_.seam({read(seam.old_before), read(seam.old_after)},
                   {read(seam.new_before), read(seam.new_after)}, seam.offset);
  }
  stitcher_.add(clip);
  return pass_on(false);
}

Result<> Seams::pass_on(bool ended) {
  while (const auto clip = stitcher_.poll(ended)) {
    if (auto visited = visit_(*clip); !visited) return visited;
  }
  return {};
}

Bytes Seams::read(std::span<const Fill> clips) {
  Bytes media;
  for (const Fill& each : clips) {
    if (const auto clip = read_(each)) media.insert(media.end(), clip->media.begin(), clip->media.end());
  }
  return media;
}

Result<Segment> SegmentCache::read(const Clip& clip) {
  const auto keep = [&](const Segment& segment) {
    segments_.emplace(segment.id, segment);
    return Result<>{};
  };
  if (!segments_.contains(clip.segment)) {
    if (std::ssize(segments_) > 2 * kReadAtOnce) segments_.clear();
    std::ignore = read_archive(folder_, keep, {clip.segment, clip.segment + kReadAtOnce});
  }
  if (!segments_.contains(clip.segment)) return fail("segment {} cannot be read", clip.segment);
  return cut_out(segments_[clip.segment], clip);
}

}  // namespace mixcast
