#include "origin/past/archive_source.h"

#include <mutex>

#include "origin/archive/disk.h"
#include "origin/archive/rung_names.h"
#include "origin/past/event_map.h"
#include "origin/past/rung_slicer.h"

namespace mixcast::past {
namespace {

using Kind = Answer::Kind;

// A successor may publish its predecessor's last frames again, under numbers of its own.
constexpr Duration kRepublished = 500ms;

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

class SliceCutter final : public ArchiveSource {
 public:
  SliceCutter(ArchiveOptions options, EventTime opened) : options_(std::move(options)), opened_(opened) {
    std::ignore = knows_opening();
  }

  void set_horizon(const Horizon& horizon) override {
    const std::scoped_lock lock{mutex_};
    horizon_ = horizon;
  }

  void set_key(const std::optional<ServerKey>& key) override { is_open_ = !key; }

  Answer fetch_head(const std::string& /*folder*/, const std::stop_token& /*stop*/) override {
    if (!knows_opening()) return {};
    const std::shared_ptr<const View> before = view();
    std::unique_lock lock{mutex_};
    Horizon horizon = horizon_;  // Before the map, which then has all that it speaks of.
    lock.unlock();
    auto map =
        EventMap::read(options_.folder, before->map, is_open_ ? EventMap::Runs::kFree : EventMap::Runs::kAll);
    const auto names = read_rung_names(options_.folder);
    if (!map || !names) return {};
    if (map->is_closed()) horizon = {.may_lack_event = horizon.may_lack_event};
    const bool is_on = !map->keyframes().empty() && !was_over(*map->event());
    if (is_on && horizon.published.number == 0) return {};
    const Head head = is_on ? head_of(*map, *names, horizon.published, before->head) : Head{.to = opened_};
    lock.lock();
    view_ = std::make_shared<const View>(View{std::move(*map), *names, head, horizon.settled});
    if (head.event.empty() && horizon.may_lack_event) return {};
    return {Kind::kFound, sign_head(options_.key, head), false, head};
  }

  Answer fetch_slice(const std::string& /*folder*/, const SliceName& name, const std::stop_token& stop,
                     const http::Client::Progress& /*progress*/) override {
    const std::shared_ptr<const View> held = view();
    const auto& [map, names, head, settled] = *held;
    if (!head.covers(name)) return {Kind::kAbsent};
    // So the past takes at most two cores, however many ask.
    const std::scoped_lock turn{cores_[next_core_++ % cores_.size()]};
    if (!head.is_complete(name.slot) || stop.stop_requested()) return {};
    const std::size_t first = map.keyframe_from(start_of(name.slot));
    const std::size_t end = map.keyframe_from(start_of(name.slot + 1));
    // A hole just before its first keyframe may hide an earlier one.
    EventMap::Reading lead_in = read_lead_in(map, first);
    EventMap::Reading own = map.read_between(first, end);
    const EventTime until = end < map.keyframes().size() ? map.keyframes()[end].born + kRepublished : head.to;
    Slice slice{.is_final = (first > 0 || map.has_beginning()) && lead_in.is_whole && own.is_whole &&
                            until <= settled};
    if (first > 0) slice.previous = slot_at(map.keyframes()[first - 1].born);
    if (end < map.keyframes().size()) slice.next = slot_at(map.keyframes()[end].born);
    if (first < end)
      slice.segments =
          RungSlicer{names(map.keyframes()[first].born), std::move(lead_in.segments), std::move(own.segments)}
              .versions_of(name.rung);
    limit_size(slice.segments);
    return {Kind::kFound, sign_slice(options_.key, name, slice), slice.is_final};
  }

 private:
  struct View {
    EventMap map;
    RungNames names;  // For video without a label.
    Head head;
    EventTime settled;
  };

  // The event's clock may be ahead of this machine's, so the opening is moved behind every End.
  bool knows_opening() {
    if (has_read_ends_ || !is_there(options_.folder)) return has_read_ends_ = true;
    const auto notes = read_notes(options_.folder);
    if (!notes) return false;
    for (const EventTime end : notes->times_of_ends()) opened_ = std::max(opened_, end + 1ms);
    return has_read_ends_ = true;
  }

  std::shared_ptr<const View> view() {
    const std::scoped_lock lock{mutex_};
    return view_;
  }

  [[nodiscard]] bool was_over(const Catalog::Entry& event) const {
    return (event.end ? event.end->time.value_or(event.last_born) : event.last_born + kLongestBreak) <
           opened_;
  }

  [[nodiscard]] Head head_of(const EventMap& map, const RungNames& names, Witness published,
                             const Head& before) const {
    const Catalog::Entry& event = *map.event();
    const EventTime last_born =
        std::min(event.last_born, event.end ? event.end->time.value_or(event.last_born) : event.last_born);
    const bool ended = event.end && last_born <= published.born;
    const std::size_t offered =
        ended ? map.keyframes().size() : map.keyframe_from(published.born - kRepublished);
    if (offered == 0) return {.to = opened_};
    const EventTime newest = map.keyframes()[offered - 1].born;
    const EventTime from = newest - options_.window;
    Head head{.event = fmt::format("{}-{:016x}", event.id.ordinal, event.id.random),
              .began = event.began,
              .from = map.keyframes()[map.keyframe_from(from)].born,
              .to = ended ? std::max(newest, last_born) : newest,
              .first = map.lowest(),
              .last = std::min(event.highest, published.number),
              .ended = ended,
              .window = options_.window,
              .cdn = options_.cdn};
    if (head.event == before.event) head.rungs = before.rungs;
    if (head.rungs.empty() || head.to != before.to) add_rungs(head.rungs, map, names);
    return head;
  }

  // A rung that the encoder has dropped stays on offer, since the past has it.
  static void add_rungs(Ladder& known, const EventMap& map, const RungNames& names) {
    const auto names_at = [&](std::size_t keyframe) { return names(map.keyframes()[keyframe].born); };
    const std::size_t first = std::max<std::size_t>(map.keyframes().size(), 2) - 2;
    Ladder rungs = rungs_on_offer(RungSlicer{names_at(first), read_lead_in(map, first).segments,
                                             map.read_between(first, first + 1).segments}
                                      .ladder());
    // The lead-in may be another ladder's.
    const bool is_mixed = first > 0 && !known.empty() && names_at(first - 1) != names_at(first);
    if (rungs.size() >= known.size() && !is_mixed) known = std::move(rungs);
  }

  const ArchiveOptions options_;
  EventTime opened_;
  bool has_read_ends_ = false;
  std::atomic<bool> is_open_ = true;
  std::mutex mutex_;
  Horizon horizon_;
  std::shared_ptr<const View> view_ = std::make_shared<View>();
  std::array<std::mutex, 2> cores_;
  std::atomic<std::size_t> next_core_ = 0;
};

}  // namespace

std::shared_ptr<ArchiveSource> make_archive_source(ArchiveOptions options, EventTime opened) {
  return std::make_shared<SliceCutter>(std::move(options), opened);
}

}  // namespace mixcast::past
