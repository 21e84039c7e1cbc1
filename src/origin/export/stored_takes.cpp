#include "origin/export/stored_takes.h"

#include "media/skew.h"
#include "origin/archive/kept/files.h"
#include "origin/archive/notes.h"
#include "origin/export/excerpt.h"

namespace mixcast {
namespace {

// A take's own bytes show each gap but one at its end. Missing segments that follow its last may be its own.
std::optional<SegmentId> lost_end_of(TakeId take, const std::map<SegmentId, TakeId>& stored,
                                     const std::set<SegmentId>& named, const Notes& notes) {
  const auto last =
      std::find_if(stored.rbegin(), stored.rend(), [&](const auto& each) { return each.second == take; });
  if (last == stored.rend() || notes.stops.contains(last->first)) return std::nullopt;
  const auto lost = named.upper_bound(last->first);
  const bool is_missing = lost != named.end() && (last.base() == stored.end() || *lost < last.base()->first);
  return is_missing && !notes.is_pruned(*lost) ? std::optional{*lost} : std::nullopt;
}

}  // namespace

std::vector<StoredTake> StoredTake::list(const Path& folder) {
  std::map<TakeId, StoredTake> by_id;
  const auto add = [&](const Segment& segment, std::size_t stretch) {
    if (segment.source)
      by_id[segment.source.take].parts_.push_back({segment.source.offset, Clip::all_of(segment, stretch)});
    return Result<>{};
  };
  const auto reader = std::make_shared<ClipReader>(folder);
  std::size_t files = 0;
  // Nothing tells whose the unreadable bytes were, so they count against every take.
  std::set<std::string> damage;
  // Before the segments, since a running server names only what it has stored.
  const auto notes = read_notes(folder);
  // Spares first, since one is removed only once it is among the segments.
  const auto losses = read_kept(folder, [&](const Path& file, std::span<const Segment> cuts, bool) {
    reader->add_spare(++files, file, cuts.front().id);
    for (const Segment& cut : cuts) std::ignore = add(cut, files);
  });
  std::map<SegmentId, TakeId> stored;
  std::set<SegmentId> named;
  EventTime pruned_until = EventTime::min();
  const Result<> read = read_archive(folder, [&](const Segment& segment) {
    if (stored.empty() && notes && segment.previous != 0 && notes->is_pruned(segment.previous))
      pruned_until = segment.born;
    if (!stored.empty() && !stored.contains(segment.previous)) named.insert(segment.previous);
    stored[segment.id] = segment.source.take;
    return add(segment, 0);
  });
  if (!notes) damage.insert(notes.error());
  if (notes) named.merge(notes->owed());
  if (!losses) damage.insert(losses.error());
  if (!read) damage.insert(read.error());
  for (const KeptLoss& loss : losses.value_or(std::vector<KeptLoss>{})) damage.insert(loss.words);

  std::vector<StoredTake> takes;
  for (auto& [id, take] : by_id) {
    take.reader_ = reader;
    take.id_ = id;
    take.holes_ = damage;
    if (const auto lost = notes ? lost_end_of(id, stored, named, *notes) : std::nullopt)
      take.holes_.insert(fmt::format("its end may be missing, as far as segment {}", *lost));
    std::ranges::stable_sort(take.parts_, {}, &Part::offset);
    if (take.began() - kMostSkew <= pruned_until) take.begin_ = take.parts_.front().offset;
    takes.push_back(std::move(take));
  }
  std::ranges::stable_sort(takes, {}, &StoredTake::began);
  return takes;
}

Result<> StoredTake::play(const SegmentVisitor& visit) {
  std::int64_t end = begin_;
  for (const Part& part : parts_) {
    if (part.end() <= end) continue;
    const std::size_t played = std::max<std::int64_t>(end - part.offset, 0);
    const Clip clip{
        part.clip.segment, played, part.clip.size - played, part.clip.born, part.clip.keyframe && played == 0,
        part.clip.stretch};
    const std::optional<Segment> read = reader_->read(clip).value_or(std::nullopt);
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
