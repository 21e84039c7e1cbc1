#include "origin/export/events.h"

#include <algorithm>

#include "media/skew.h"

namespace mixcast {
namespace {

// Walks through the clips and the fills in the order in which they play. The catalog says to which event a
// clip belongs. A fill goes with its neighbors, as far as the times of the ends allow.
class Lister {
 public:
  Lister(const EditList& list, const Catalog& catalog) : list_(list), catalog_(catalog) {}

  std::vector<Event> list() {
    for (; at_.clip <= list_.clips.size(); ++at_.clip) {
      const Clip* next = at_.clip < list_.clips.size() ? &list_.clips[at_.clip] : nullptr;
      for (; at_.fill < list_.fills.size() && list_.fills[at_.fill].before_clip == at_.clip; ++at_.fill)
        add_fill(list_.fills[at_.fill], next);
      if (next != nullptr && !catalog_.overruns(next->segment, next->born)) add_clip(*next);
    }
    name();
    return std::move(events_);
  }

 private:
  void add_clip(const Clip& clip) {
    if (!goes_on_with(&clip)) {
      if (!is_opening_of(clip) && !begin(clip)) return;
      publish(clip);
    }
    add(clip, {at_.clip + 1, at_.fill});
  }

  void add_fill(const Fill& fill, const Clip* next) {
    const Place end{at_.clip, at_.fill + 1};
    if (goes_on_with(next)) {
      // Inside an event its place is known, whatever its clock said.
      if (events_.back().keyframes.back().born <= fill.clip.born && fill.clip.born <= next->born)
        add(fill.clip, end);
      return;
    }
    const bool runs_on = fill.goes_on && !events_.empty() && events_.back().ended() &&
                         !catalog_.reopened_between(events_.back().began(), fill.clip.born);
    if (is_tail(date_of(fill), next) || (!runs_on && begin(fill.clip))) add(fill.clip, end);
  }

  // A standby may date its last input just after the primary's End. If the published stream had stopped
  // before, and the standby's stops too, that input is the event's.
  [[nodiscard]] EventTime date_of(const Fill& fill) const {
    const EventTime born = fill.clip.born;
    if (!fill.goes_on || at_.clip == 0) return born;
    const EventTime published = list_.clips[at_.clip - 1].born;
    const auto end = catalog_.times_of_ends().lower_bound(published);
    if (end == catalog_.times_of_ends().end() || born < *end || born > *end + kDatingDoubt) return born;
    const auto fills = std::ranges::equal_range(list_.fills, at_.clip, {}, &Fill::before_clip);
    const auto runs_on = [&](const Fill& each) {
      return each.clip.stretch == fill.clip.stretch && each.clip.born > *end + kDatingDoubt;
    };
    const bool is_tail_of_standby = *end - published > 2 * kUsualSkew && fills.front().clip.born < *end &&
                                    std::ranges::none_of(fills, runs_on);
    return is_tail_of_standby ? *end - 1ms : born;
  }

  [[nodiscard]] bool goes_on_with(const Clip* clip) const {
    return clip != nullptr && !catalog_.overruns(clip->segment, clip->born) &&
           listed_.contains(catalog_.run_below(clip->segment)->event);
  }

  // Whether a fill that was born then belongs to the event before it.
  [[nodiscard]] bool is_tail(EventTime born, const Clip* next) const {
    if (events_.empty()) return false;
    const Event& event = events_.back();
    const bool is_before_end =
        outlasts_breaks(with_number(event.id, event.api_id)) && (event.ended() || next == nullptr);
    if (born - event.last_born > kLongestBreak && !is_before_end) return false;
    if (catalog_.ended_between(event.began(), born)) return false;
    if (!event.published()) return true;
    // A clock that was behind has made the origin wait, so this opens what it published next.
    if (born < event.last_born - kMostSkew && next != nullptr) return false;
    return !event.ended() || catalog_.ended_between(born, next != nullptr ? next->born : EventTime::max());
  }

  [[nodiscard]] bool is_opening_of(const Clip& clip) const {
    if (events_.empty() || events_.back().published()) return false;
    const Event& kept = events_.back();
    const bool was_behind = events_.size() > 1 && kept.began() < events_.end()[-2].last_born - kMostSkew;
    if (was_behind) return true;
    // Only an End parts one of the API's events.
    const bool is_of_api = catalog_.events()[catalog_.run_below(clip.segment)->event].number != 0 &&
                           (events_.size() == 1 || events_.end()[-2].ended());
    return (is_of_api || clip.born - kept.last_born <= kLongestBreak) &&
           !catalog_.ended_between(kept.began(), clip.born);
  }

  // An event can begin only at a keyframe.
  bool begin(const Clip& clip) {
    if (!clip.keyframe) return false;
    Event event{.last_born = clip.born};
    if (!events_.empty()) {
      event.edge = events_.back().end.clip;
      event.first_slot = events_.back().first_slot + (events_.back().published() ? 1 : 0);
    }
    events_.push_back(event);
    return true;
  }

  void publish(const Clip& first) {
    const std::size_t index = catalog_.run_below(first.segment)->event;
    listed_.insert(index);
    for (Event& kept : events_) {
      if (!kept.published()) kept.last_slot = std::min(kept.last_slot, slot_of(index) - 1);
    }
    Event& event = events_.back();
    event.id = catalog_.events()[index].id;
    event.number = event.id.ordinal;
    event.api_id = catalog_.events()[index].number;
    event.first_slot = event.last_slot = slot_of(index);
    event.has_end = catalog_.events()[index].end.has_value();

    auto& opening = event.keyframes;
    event.undated = !opening.empty() &&
                    (!std::ranges::is_sorted(opening, {}, &Event::Keyframe::born) ||
                     opening.back().born > first.born || first.born - event.last_born > kLongestBreak);
    if (event.undated) opening = {{opening.front().at, first.born}};
    event.last_born = first.born;
  }

  void add(const Clip& clip, Place end) {
    Event& event = events_.back();
    const bool fits =
        event.keyframes.empty() || !event.published() || clip.born > event.keyframes.back().born;
    if (clip.keyframe && fits) event.keyframes.push_back({at_, clip.born});
    event.end = end;
    event.last_born = std::max(event.last_born, clip.born);
    event.bytes += clip.size;
  }

  void name() {
    const auto first = std::ranges::find_if(events_, &Event::published);
    std::size_t before =
        first == events_.end()
            ? (catalog_.events().empty() ? catalog_.notes().ends.size() : catalog_.events().back().id.ordinal)
            : first->number - 1;
    std::set<std::string> named;
    for (std::size_t kept = 0; Event & event : events_) {
      // A server that has missed an End goes on under that event's id.
      const bool has_own = event.published() && named.insert(own_name_of(event)).second;
      kept = has_own ? 0 : kept + 1;
      before = std::max(before, event.number);
      event.name = has_own ? own_name_of(event) : fmt::format("{}.{}", before, kept);
    }
  }

  [[nodiscard]] std::string own_name_of(const Event& event) const {
    const auto collides = [&](const Event& other) {
      return other.number == event.number && other.id != event.id;
    };
    if (event.id.random == 0 || std::ranges::none_of(events_, collides)) return std::to_string(event.number);
    return fmt::format("{}-{:04x}", event.number, event.id.random >> 48);
  }

  const EditList& list_;
  const Catalog& catalog_;
  Place at_;
  std::set<std::size_t> listed_;  // Of the catalog's events.
  std::vector<Event> events_;
};

}  // namespace

std::vector<Event> list_events(const EditList& list, const Catalog& catalog) {
  return Lister{list, catalog}.list();
}

}  // namespace mixcast
