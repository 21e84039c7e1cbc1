#include "origin/archive/events.h"

#include <map>
#include <ranges>

namespace mixcast {
namespace {

// Walks through the clips and the fills in the order in which they play.
class Lister {
 public:
  Lister(const EditList& list, const Borders& borders) : list_(list), borders_(borders), last_(borders.ends) {
    last_.insert(borders.breaks.begin(), borders.breaks.end());
    for (const SegmentId end : borders.ends) ends_.insert(borders.turn_of(end));
  }

  std::vector<Event> list() {
    for (; at_.clip <= list_.clips.size(); ++at_.clip) {
      const Clip* next = at_.clip < list_.clips.size() ? &list_.clips[at_.clip] : nullptr;
      for (; at_.fill < list_.fills.size() && list_.fills[at_.fill].before_clip == at_.clip; ++at_.fill)
        add_fill(list_.fills[at_.fill], next);
      if (next != nullptr) add_clip(*next);
    }
    number();
    name();
    return std::move(events_);
  }

 private:
  void add_clip(const Clip& clip) {
    if (runs_on(clip)) return;
    highest_ = std::max(highest_, clip.segment);
    if (!goes_on_with(clip)) {
      if (!is_opening_of(clip) && !begin(clip)) return;
      publish(events_.back(), clip);
    }
    add(clip, {at_.clip + 1, at_.fill});
  }

  void add_fill(const Fill& fill, const Clip* next) {
    const Place end{at_.clip, at_.fill + 1};
    if (next != nullptr && goes_on_with(*next) && !runs_on(*next)) {
      // Inside an event its place is known, whatever its clock said.
      if (events_.back().keyframes.back().born <= fill.clip.born && fill.clip.born <= next->born)
        add(fill.clip, end);
    } else if (is_tail(fill, next) || (!(fill.goes_on && is_over(next)) && begin(fill.clip))) {
      add(fill.clip, end);
    }
  }

  [[nodiscard]] bool goes_on_with(const Clip& clip) const {
    return !events_.empty() && events_.back().published() && is_before_end(clip) &&
           (clip.born - events_.back().last_born <= kLongestBreak || names_latest(clip));
  }

  // Then a long break before it is a loss.
  [[nodiscard]] bool names_latest(const Clip& clip) const {
    return events_.back().id.ordinal != 0 && borders_.event_of(clip.segment) == events_.back().id;
  }

  // By its number, and of the latest event, which must have been published.
  [[nodiscard]] bool is_before_end(const Clip& clip) const {
    return clip.segment >= events_.back().numbers.first &&
           (end_ == ends_.end() || borders_.turn_of(clip.segment) <= *end_);
  }

  [[nodiscard]] bool runs_on(const Clip& clip) const {
    return std::ranges::any_of(borders_.overruns,
                               [&](const Overrun& each) { return highest_ >= each.last && each.has(clip); });
  }

  // Whether the organizer ended the event so far before that clip.
  [[nodiscard]] bool is_over(const Clip* next) const {
    return !events_.empty() && events_.back().ended() &&
           (next == nullptr || !is_before_end(*next) || runs_on(*next));
  }

  // Whether it belongs to the event before it.
  [[nodiscard]] bool is_tail(const Fill& fill, const Clip* next) const {
    if (events_.empty()) return false;
    const Event& event = events_.back();
    const EventTime born = fill.clip.born;
    if (born - event.last_born > kLongestBreak || ended_between(event.began(), born)) return false;
    if (!event.published()) return true;
    // A clock that was behind has made the origin wait, so this opens what it published next.
    if (born < event.last_born - kMostSkew && next != nullptr) return false;
    return !is_over(next) || ended_between(born, next != nullptr ? next->born : EventTime::max());
  }

  [[nodiscard]] bool is_opening_of(const Clip& clip) const {
    if (events_.empty() || events_.back().published()) return false;
    const Event& kept = events_.back();
    const bool was_behind = events_.size() > 1 && kept.began() < events_.end()[-2].last_born - kMostSkew;
    return was_behind ||
           (clip.born - kept.last_born <= kLongestBreak && !ended_between(kept.began(), clip.born));
  }

  [[nodiscard]] bool ended_between(EventTime from, EventTime to) const {
    const auto time = borders_.times.lower_bound(from);
    return time != borders_.times.end() && *time < to;
  }

  // It can only at a keyframe.
  bool begin(const Clip& clip) {
    if (clip.keyframe)
      events_.push_back({.edge = events_.empty() ? 0 : events_.back().end.clip, .last_born = clip.born});
    return clip.keyframe;
  }

  // Whether that end or break came before that segment. A stray's does not, though its number is lower.
  [[nodiscard]] bool precedes(SegmentId last, SegmentId id) const {
    return borders_.turn_of(last) < borders_.turn_of(id) || (last < id && contains(borders_.pruned, last));
  }

  void publish(Event& event, const Clip& first) {
    const Borders::Turn turn = borders_.turn_of(first.segment);
    end_ = ends_.lower_bound(turn);
    firsts_[events_.size() - 1] = first.segment;
    event.number = 1;  // Until number().
    event.id = borders_.event_of(first.segment);
    for (const SegmentId last : last_) {
      if (last < first.segment && precedes(last, first.segment)) event.numbers.first = last + 1;
    }
    if (end_ != ends_.end()) {
      // One that only ends with a stray answers for the higher numbers before that too.
      const bool is_all_stray = turn.second != 0 && end_->second != 0 && turn.first == end_->first;
      event.numbers.last = is_all_stray ? end_->second : end_->first;
      // That end is this one's, so an earlier event was closed by a break.
      if (const auto earlier = owners_.find(*end_); earlier != owners_.end())
        events_[earlier->second].numbers.last = SegmentRange{}.last;
      owners_[*end_] = events_.size() - 1;
    }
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

  // Events of formats 1 to 3 have no ordinal, and are counted. A server that ran a show alone may have given
  // it lower numbers than the event before has, or had until it was pruned.
  void number() {
    for (std::size_t least = 1; const auto& each : firsts_) {
      Event& event = events_[each.first];
      const SegmentId first = each.second;
      const SegmentId top = event.ended() ? event.numbers.last : list_.clips[event.end.clip - 1].segment;
      event.number += std::ranges::count_if(last_, [&](SegmentId last) {
        return precedes(last, first) || (last > top && contains(borders_.pruned, last));
      });
      event.number -= std::ranges::count_if(events_ | std::views::drop(each.first), [&](const Event& later) {
        return later.numbers.last < event.numbers.first && precedes(later.numbers.last, first);
      });
      event.number = event.id.ordinal != 0 ? event.id.ordinal : std::max(event.number, least);
      least = event.number + 1;
    }
  }

  void name() {
    const auto first = std::ranges::find_if(events_, &Event::published);
    std::size_t before = first == events_.end() ? last_.size() : first->number - 1;
    std::set<EventId> named;
    for (std::size_t kept = 0; Event & event : events_) {
      // A server that has missed an End goes on under that event's id.
      const bool has_own = event.published() && (event.id.ordinal == 0 || named.insert(event.id).second);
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
  const Borders& borders_;
  std::set<SegmentId> last_;  // Ends and breaks.
  std::set<Borders::Turn> ends_;
  std::set<Borders::Turn>::const_iterator end_;  // Of the latest published event.
  std::map<Borders::Turn, std::size_t> owners_;  // The event that each of them ends.
  std::map<std::size_t, SegmentId> firsts_;      // The first segment of each published event.
  Place at_;
  SegmentId highest_ = 0;  // Of the clips so far.
  std::vector<Event> events_;
};

}  // namespace

EventId Borders::event_of(SegmentId id) const {
  for (const auto* each : {&events, &counted}) {
    const auto above = each->upper_bound(id);
    if (above != each->begin() && std::prev(above)->second.ordinal != 0) return std::prev(above)->second;
  }
  return {};
}

Borders::Turn Borders::turn_of(SegmentId id) const {
  const auto stray =
      std::ranges::find_if(strays, [&](const Stray& each) { return each.numbers.contains(id); });
  return stray == strays.end() ? Turn{id, 0} : Turn{stray->after, id};
}

std::vector<Event> list_events(const EditList& list, const Borders& borders) {
  return Lister{list, borders}.list();
}

}  // namespace mixcast
