#include "archive/events.h"

#include <fcntl.h>

#include <set>

#include "archive/archive_chunk.h"

namespace mixcast {
namespace {

constexpr std::string_view kExtension = ".end";

}  // namespace

// It is not synced: without it, two events read as one, and no more is lost.
Result<> mark_event_end(const Path& folder, SegmentId last) {
  const Path path = folder / fmt::format("{:015}{}", last, kExtension);
  if (Fd{::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644)}) return {};
  return fail_errno("cannot note the event's end in {}", path.string());
}

Result<std::vector<Event>> list_events(const Path& folder, std::span<const Clip> clips) {
  std::set<SegmentId> ends;
  std::error_code error;
  for (std::filesystem::directory_iterator entry{folder, error}, end; entry != end; entry.increment(error)) {
    if (entry->path().extension() == kExtension) ends.insert(first_in_chunk(entry->path()));
  }
  if (error) return fail("cannot read {}: {}", folder.string(), error.message());

  std::vector<Event> events;
  for (std::size_t i = 0; i < clips.size(); ++i) {
    const Clip& clip = clips[i];
    const bool begins =
        events.empty() || events.back().ended || clip.born - events.back().last_born > kLongestBreak;
    if (begins && !clip.keyframe) continue;
    Event& event = begins ? events.emplace_back() : events.back();
    if (clip.keyframe) event.keyframes.push_back({i, clip.born});
    event.end = i + 1;
    event.last_born = clip.born;
    event.bytes += clip.size;
    event.ended = ends.contains(clip.segment);
  }
  return events;
}

}  // namespace mixcast
