#include "origin/export/switch_points.h"

#include "media/stream_reader.h"
#include "origin/join/transcoded_rung.h"

namespace mixcast {
namespace {

// Each rung's next picture lies among so many.
constexpr int kClipsRead = 64;

// Whether each of the encoder's rungs goes on from there with a keyframe.
bool is_switch_point(Place at, const EditList& list, ClipReader& clips) {
  StreamReader reader;
  std::map<int, bool> keyframes;  // By PID, of its first picture.
  for (int left = kClipsRead; left > 0 && at != Place{list.clips.size(), list.fills.size()}; --left) {
    const bool is_fill = at.fill < list.fills.size() && list.fills[at.fill].before_clip <= at.clip;
    const auto content = clips.read(is_fill ? list.fills[at.fill++].clip : list.clips[at.clip++]);
    if (!content || !*content) break;
    for (const TsPacket packet : ts_packets((*content)->media)) {
      for (const AccessUnit& picture : reader.add(packet).judged)
        keyframes.emplace(picture.pid, picture.keyframe);
    }
  }
  return keyframes.size() < 2 || joiner::is_transcoded(reader.tables().videos()) ||
         std::ranges::all_of(keyframes, [](const auto& each) { return each.second; });
}

// Takes out the keyframes from `edge` to the next switch point, or to the event's own edge. `step` is 1 or
// -1.
void widen(Event& event, Place edge, int step, const EditList& list, ClipReader& clips) {
  std::vector<Event::Keyframe>& all = event.keyframes;
  const std::ptrdiff_t from = std::ranges::find(all, edge, &Event::Keyframe::at) - all.begin();
  if (from == std::ssize(all)) return;
  std::ptrdiff_t to = from;
  for (; 0 < to && to < std::ssize(all) && !is_switch_point(all[to].at, list, clips); to += step) {
    if (std::chrono::abs(all[to].born - all[from].born) > kLongestKeyframeInterval) return;
  }
  all.erase(all.begin() + (step > 0 ? from : to + 1), all.begin() + (step > 0 ? to : from + 1));
}

}  // namespace

Result<ClipRange> find_at_switch_points(const Excerpt& excerpt, std::vector<Event> events,
                                        const EditList& list, ClipReader reader) {
  return excerpt.find_in(events, list).and_then([&](const ClipRange& range) {
    for (Event& event : events) {
      if (!excerpt.from.empty()) widen(event, range.begin, -1, list, reader);
      if (!excerpt.to.empty()) widen(event, range.end, 1, list, reader);
    }
    return excerpt.find_in(events, list);
  });
}

}  // namespace mixcast
