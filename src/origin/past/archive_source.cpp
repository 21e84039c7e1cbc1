#include "origin/past/archive_source.h"

#include <mutex>

#include "origin/archive/rung_names.h"
#include "origin/past/event_map.h"
#include "origin/past/rung_slicer.h"

namespace mixcast::past {
namespace {

using Kind = Answer::Kind;

// The index takes less than the media.
void limit_size(std::vector<Segment>& segments) {
  std::size_t bytes = 0;
  std::erase_if(segments, [&](const Segment& each) { return (bytes += each.size) > kMaxSliceBytes / 2; });
}

// What lies before that keyframe, or with keyframes().size() before the end.
EventMap::Reading read_lead_in(const EventMap& map, std::size_t keyframe) {
  const std::size_t near = keyframe < map.keyframes().size()
                               ? map.keyframe_from(map.keyframes()[keyframe].born - kLeadIn)
                               : keyframe;
  return map.read_between(std::max<std::size_t>(near, 1) - 1, keyframe);
}

class ArchiveSource final : public Source {
 public:
  ArchiveSource(ArchiveOptions options, EventTime opened) : options_(std::move(options)), opened_(opened) {
    // The event's clock may be ahead of this machine's.
    for (const EventTime end : read_notes(options_.folder).value_or(Notes{}).times_of_ends())
      opened_ = std::max(opened_, end + 1ms);
  }

  Answer fetch_head(const std::string& /*folder*/, const std::stop_token& /*stop*/) override {
    const std::shared_ptr<const View> before = view();
    auto map = EventMap::read(options_.folder, before->map);
    if (!map) return {};
    const Head head = head_of(*map, before->head);
    const std::scoped_lock lock{mutex_};
    view_ = std::make_shared<const View>(View{std::move(*map), head});
    return {Kind::kFound, sign_head(options_.key, head), false, head};
  }

  Answer fetch_slice(const std::string& /*folder*/, const SliceName& name, const std::stop_token& stop,
                     const http::Client::Progress& /*progress*/) override {
    const std::shared_ptr<const View> held = view();
    const auto& [map, head] = *held;
    if (!head.covers(name)) return {Kind::kAbsent};
    // So the past takes at most two cores, however many ask.
    const std::scoped_lock turn{cores_[next_core_++ % cores_.size()]};
    if (!head.is_complete(name.slot) || stop.stop_requested()) return {};
    const std::size_t first = map.keyframe_from(start_of(name.slot));
    const std::size_t end = map.keyframe_from(start_of(name.slot + 1));
    // A hole just before its first keyframe may hide an earlier one.
    EventMap::Reading lead_in = read_lead_in(map, first);
    EventMap::Reading own = map.read_between(first, end);
    Slice slice{.is_final = (first > 0 || map.has_beginning()) && lead_in.is_whole && own.is_whole};
    if (first > 0) slice.previous = slot_at(map.keyframes()[first - 1].born);
    if (end < map.keyframes().size()) slice.next = slot_at(map.keyframes()[end].born);
    slice.segments = slicer_for(map, std::move(lead_in), std::move(own)).versions_of(name.rung);
    limit_size(slice.segments);
    return {Kind::kFound, sign_slice(options_.key, name, slice), slice.is_final};
  }

 private:
  struct View {
    EventMap map;
    Head head;
  };

  std::shared_ptr<const View> view() {
    const std::scoped_lock lock{mutex_};
    return view_;
  }

  [[nodiscard]] bool was_over(const Catalog::Entry& event) const {
    return (event.end ? event.end->time.value_or(event.last_born) : event.last_born + kLongestBreak) <
           opened_;
  }

  [[nodiscard]] Head head_of(const EventMap& map, const Head& before) const {
    if (map.keyframes().empty() || was_over(*map.event())) return {.to = opened_};
    const Catalog::Entry& event = *map.event();
    const EventTime newest = map.keyframes().back().born;
    Head head{.event = fmt::format("{}-{:016x}", event.id.ordinal, event.id.random),
              .began = event.began,
              .from = map.keyframes()[map.keyframe_from(newest - options_.window)].born,
              .to = event.end ? std::max(newest,
                                         std::min(event.last_born, event.end->time.value_or(event.last_born)))
                              : newest,
              .first = map.lowest(),
              .last = event.highest,
              .ended = event.end.has_value(),
              .window = options_.window,
              .cdn = options_.cdn};
    if (head.event == before.event) head.rungs = before.rungs;
    if (head.rungs.empty() || head.to != before.to) add_rungs(head.rungs, map);
    return head;
  }

  // A rung that the encoder has dropped stays on offer, since the past has it.
  void add_rungs(Ladder& known, const EventMap& map) const {
    const std::size_t first = std::max<std::size_t>(map.keyframes().size(), 2) - 2;
    Ladder rungs = rungs_on_offer(
        slicer_for(map, read_lead_in(map, first), map.read_between(first, first + 1)).ladder());
    if (rungs.size() >= known.size()) known = std::move(rungs);
  }

  [[nodiscard]] RungSlicer slicer_for(const EventMap& map, EventMap::Reading lead_in,
                                      EventMap::Reading own) const {
    return {rung_names_at(options_.folder, map.event()->last_born), std::move(lead_in.segments),
            std::move(own.segments)};
  }

  const ArchiveOptions options_;
  EventTime opened_;
  std::mutex mutex_;
  std::shared_ptr<const View> view_ = std::make_shared<View>();
  std::array<std::mutex, 2> cores_;
  std::atomic<std::size_t> next_core_ = 0;
};

}  // namespace

std::shared_ptr<Source> make_archive_source(ArchiveOptions options, EventTime opened) {
  return std::make_shared<ArchiveSource>(std::move(options), opened);
}

}  // namespace mixcast::past
