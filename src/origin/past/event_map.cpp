#include "origin/past/event_map.h"

#include <ranges>

namespace mixcast::past {
namespace {

// Any other run is a hole, since its note may yet come.
void keep_free(Stretches& stretches, const Catalog& catalog) {
  for (const Stretch& each : std::exchange(stretches.all, {})) {
    if (catalog.notes().of_terms.contains({NoteKind::kFree, catalog.run_below(each.first)->id.first})) {
      stretches.all.push_back(each);
    } else if (stretches.all.empty()) {
      stretches.has_beginning = false;
    } else {
      stretches.all.back().precedes_hole = true;
    }
  }
}

}  // namespace

Result<EventMap> EventMap::read(const Path& folder, const EventMap& before, Runs served) {
  // The notes come first: an end is noted only after its last segment is stored.
  auto notes = read_notes(folder);
  if (!notes) return fail("{}", notes.error());
  auto chunks = summarize_archive(folder);
  if (!chunks) return fail("{}", chunks.error());
  StoredRuns runs;
  for (const ChunkSummary& chunk : *chunks) runs.add(chunk);
  const auto made = make_catalog(folder, std::move(runs), std::move(*notes), read_run_notes(folder));
  if (!made) return fail("{}", made.error());
  const Catalog& catalog = *made;

  EventMap map;
  if (catalog.events().empty()) return map;
  map.event_ = catalog.events().back();
  map.is_closed_ = catalog.holds_all_of(catalog.events().back());
  const auto lowest = std::ranges::find(catalog.runs(), catalog.events().size() - 1, &StoredRun::event);
  map.lowest_ = lowest != catalog.runs().end() ? lowest->first : 0;
  Stretches stretches = find_stretches(catalog);
  if (served == Runs::kFree) keep_free(stretches, catalog);
  map.stretches_ = std::move(stretches.all);
  map.has_beginning_ = stretches.has_beginning;
  for (ChunkSummary& chunk : *chunks) map.add_chunk(std::move(chunk), before);
  const auto order = [](const Keyframe& each) { return std::pair{each.stretch, each.number}; };
  std::ranges::sort(map.keyframes_, {}, order);
  map.keyframes_.erase(std::ranges::unique(map.keyframes_, {}, order).begin(), map.keyframes_.end());
  // A successor's clock may be behind.
  for (EventTime latest; Keyframe & each : map.keyframes_) each.born = latest = std::max(latest, each.born);
  return map;
}

void EventMap::add_chunk(ChunkSummary chunk, const EventMap& before) {
  const auto overlaps = [&](const Stretch& each) {
    return chunk.head.id <= each.last && each.first <= chunk.last;
  };
  if (std::ranges::none_of(stretches_, overlaps)) return;
  if (!chunk.indexed) {
    const auto known = before.chunks_.find(chunk.file.path);
    const ChunkSummary old = known != before.chunks_.end() ? known->second : ChunkSummary{};
    chunk.keyframes = old.keyframes;
    const auto note = [&](const Segment& segment, std::size_t offset) {
      if (segment.keyframe && segment.id > old.last)
        chunk.keyframes.push_back({segment.id, segment.born, offset});
      return segment.id < chunk.last;
    };
    const std::size_t from = old.keyframes.empty() ? 0 : old.keyframes.back().offset;
    if (chunk.last > old.last && !read_records(chunk.file.path, from, note)) return;
  }
  for (std::size_t i = 0; i < stretches_.size(); ++i) {
    const Stretch& stretch = stretches_[i];
    for (const auto& [number, born, offset] : chunk.keyframes) {
      if (stretch.first <= number && number <= stretch.last && stretch.from <= born && born < stretch.until)
        keyframes_.push_back({born, number, i});
    }
  }
  const std::string path = chunk.file.path;
  chunks_[path] = std::move(chunk);
}

std::size_t EventMap::keyframe_from(EventTime time) const {
  return std::ranges::lower_bound(keyframes_, time, {}, &Keyframe::born) - keyframes_.begin();
}

EventMap::Reading EventMap::read_between(std::size_t first, std::size_t end) const {
  // Audio that goes on without pictures must not fill the memory.
  constexpr SegmentId kMostSegments = 20'000;
  Reading reading;
  if (first == end) return reading;
  const Keyframe from = keyframes_[first];
  const Keyframe to =
      end < keyframes_.size() ? keyframes_[end] : Keyframe{{}, INT64_MAX, stretches_.size() - 1};
  bool decodable = true;
  for (std::size_t i = from.stretch; i <= to.stretch; ++i) {
    const Stretch& stretch = stretches_[i];
    SegmentId expected = i == from.stretch ? from.number : beginning_of(i);
    reading.is_whole = reading.is_whole && !stretch.is_in_doubt;
    const SegmentId last =
        std::min({stretch.last, i == to.stretch ? to.number - 1 : stretch.last, expected + kMostSegments});
    for (auto& [number, segment] : read_numbers(expected, last)) {
      if (number != std::exchange(expected, number + 1)) decodable = reading.is_whole = false;
      decodable = decodable || segment.keyframe;
      if (decodable && segment.born < stretch.until) reading.segments.push_back(std::move(segment));
    }
    const bool leaves_stretch = i < to.stretch || end == keyframes_.size();
    if (expected <= last || (leaves_stretch && stretch.precedes_hole)) decodable = reading.is_whole = false;
  }
  return reading;
}

SegmentId EventMap::beginning_of(std::size_t stretch) const {
  if (stretches_[stretch].from == EventTime::min()) return stretches_[stretch].first;
  const auto keyframe = std::ranges::lower_bound(keyframes_, stretch, {}, &Keyframe::stretch);
  return keyframe != keyframes_.end() && keyframe->stretch == stretch ? keyframe->number
                                                                      : stretches_[stretch].last + 1;
}

// A copy may stand in for a damaged record.
std::map<SegmentId, Segment> EventMap::read_numbers(SegmentId first, SegmentId last) const {
  std::map<SegmentId, Segment> found;
  const auto take = [&](Segment segment, std::size_t /*offset*/) {
    const SegmentId number = segment.id;
    if (first <= number && number <= last) found.emplace(number, std::move(segment));
    return number < last;
  };
  for (const auto& [path, chunk] : chunks_) {
    if (last < first || chunk.last < first || last < chunk.head.id) continue;
    const auto after = std::ranges::upper_bound(chunk.keyframes, first, {}, &ChunkSummary::Keyframe::number);
    std::ignore =
        read_records(chunk.file.path, after == chunk.keyframes.begin() ? 0 : after[-1].offset, take);
  }
  return found;
}

}  // namespace mixcast::past
