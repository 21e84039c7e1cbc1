#include "origin/export/stored_takes.h"

#include "origin/archive/kept/files.h"
#include "origin/export/excerpt.h"
#include "origin/export/seams.h"

namespace mixcast {
namespace {

Result<Segment> find_cut(const Chunk& chunk, const Clip& clip) {
  const auto cut = std::ranges::lower_bound(chunk.segments, clip.segment, {}, &Segment::id);
  if (cut == chunk.segments.end() || cut->id != clip.segment) return fail("it is damaged");
  return cut_out(*cut, clip);
}

}  // namespace

std::vector<StoredTake> StoredTake::list(const Path& folder) {
  std::map<TakeId, StoredTake> by_id;
  const auto add = [&](const Segment& segment, const Path* spare) {
    if (!segment.source) return Result<>{};
    StoredTake& take = by_id[segment.source.take];
    take.parts_.push_back(
        {segment.source.offset, {segment.id, 0, segment.media.size(), segment.born, segment.keyframe}});
    if (spare != nullptr && (take.spares_.empty() || take.spares_.back() != *spare))
      take.spares_.push_back(*spare);
    if (spare != nullptr) take.parts_.back().spare = take.spares_.size() - 1;
    return Result<>{};
  };
  // Nothing tells whose the unreadable bytes were, so they count against every take.
  std::set<std::string> damage;
  // Spares first, since one is removed only once it is among the segments.
  const auto losses = read_kept(folder, [&](const Path& file, std::span<const Segment> cuts, bool) {
    for (const Segment& cut : cuts) std::ignore = add(cut, &file);
  });
  const Result<> read = read_archive(folder, [&](const Segment& segment) { return add(segment, nullptr); });
  if (!losses) damage.insert(losses.error());
  if (!read) damage.insert(read.error());
  for (const KeptLoss& loss : losses.value_or(std::vector<KeptLoss>{})) damage.insert(loss.words);

  std::vector<StoredTake> takes;
  for (auto& [id, take] : by_id) {
    take.folder_ = folder;
    take.id_ = id;
    take.holes_ = damage;
    std::ranges::stable_sort(take.parts_, {}, &Part::offset);
    takes.push_back(std::move(take));
  }
  std::ranges::stable_sort(takes, {}, &StoredTake::began);
  return takes;
}

Result<> StoredTake::play(const SegmentVisitor& visit) {
  SegmentCache segments{folder_};
  std::optional<std::size_t> loaded;
  Chunk chunk;
  std::int64_t end = 0;
  for (const Part& part : parts_) {
    if (part.end() <= end) continue;
    if (part.spare && std::exchange(loaded, part.spare) != part.spare)
      chunk = read_chunk(spares_[*part.spare], kAllSynced).value_or(Chunk{});
    const std::size_t played = std::max<std::int64_t>(end - part.offset, 0);
    const Clip clip{part.clip.segment, played, part.clip.size - played, part.clip.born,
                    part.clip.keyframe && played == 0};
    const Result<Segment> read = part.spare ? find_cut(chunk, clip) : segments.read(clip);
    if (!read) continue;
    if (part.offset > end)
      holes_.insert(
          fmt::format("{} bytes are missing before {}", part.offset - end, to_local_time(clip.born)));
    if (auto visited = visit(*read); !visited) return visited;
    end = part.end();
  }
  if (end < parts_.back().end()) holes_.insert("its end cannot be read any more");
  return {};
}

std::string StoredTake::name() const { return fmt::format("{:016x}", static_cast<std::uint64_t>(id_)); }

}  // namespace mixcast
