#include "origin/export/excerpt.h"

#include <fmt/chrono.h>

#include <ctime>

namespace mixcast {
namespace {

using Events = std::span<const Event>;

Result<Events> choose(Events events, const std::string& name) {
  if (events.empty()) return fail("the archive is empty");
  if (name.empty()) return events;
  if (name == "last") return events.last(1);
  if (const auto event = std::ranges::find(events, name, &Event::name); event != events.end())
    return Events{event, 1};
  std::string offers;
  for (const Event& event : events) {
    if (event.name.starts_with(name + '-'))
      offers += fmt::format("{}{} (from {})", offers.empty() ? "" : " or ", event.name,
                            to_local_time(event.began()));
  }
  if (!offers.empty())
    return fail("--event: servers that were apart each began an event {}; give {}", name, offers);
  return fail("--event: the archive has events {} to {}, but not '{}'; 'mixcast archive events' lists them",
              events.front().name, events.back().name, name);
}

std::optional<std::tm> parse_as(const std::string& text, std::initializer_list<const char*> formats) {
  for (const char* format : formats) {
    std::tm time{.tm_isdst = -1};
    const char* rest = strptime(text.c_str(), format, &time);
    if (rest != nullptr && *rest == '\0') return time;
  }
  return std::nullopt;
}

std::optional<std::tm> parse_offset(const std::string& text) { return parse_as(text, {"%T", "%M:%S"}); }

// When the clocks change, a local time may come twice, or never.
Result<EventTime> from_local(const std::tm& local) {
  const std::string words = fmt::format("{:%F %T}", local);
  std::set<std::time_t> times;
  for (const int is_summer : {-1, 0, 1}) {
    std::tm each = local;
    each.tm_isdst = is_summer;
    if (const std::time_t time = std::mktime(&each); to_local_time(EventTime{time * 1s}) == words)
      times.insert(time);
  }
  if (times.empty()) return fail("this machine's clock never showed '{}'", words);
  if (times.size() == 1) return EventTime{*times.begin() * 1s};
  return fail(
      "'{}' came twice, since the clocks went back; put TZ=UTC before the command, and give '{:%F %T}' for "
      "the "
      "first or '{:%F %T}' for the second",
      words, fmt::gmtime(*times.begin()), fmt::gmtime(*times.rbegin()));
}

Result<EventTime> parse_time(const std::string& text, Events events, EventTime if_empty) {
  if (text.empty()) return if_empty;
  if (auto local = parse_as(text, {"%F %T", "%F %R", "%FT%T", "%FT%R"})) return from_local(*local);
  const auto offset = parse_offset(text);
  if (!offset)
    return fail("'{}' is not a time like 1:05:00, 12:30 (minutes and seconds) or '2030-05-17 19:30'", text);
  if (events.size() > 1)
    return fail("{} into which event? Give --event; 'mixcast archive events' lists the {}", text,
                events.size());
  if (events.front().undated)
    return fail(
        "the event begins with kept input from another clock, so no time can count from it; give local "
        "times, as in '{}'",
        to_local_time(events.front().began()));
  return events.front().began() + offset->tm_hour * 1h + offset->tm_min * 1min + offset->tm_sec * 1s;
}

// With `by_time_alone` it also answers for whatever may be missing between `from` or `to` and those events.
Result<ClipRange> between(Events events, EventTime from, EventTime to, bool by_time_alone) {
  std::optional<ClipRange> range;
  for (const Event& event : events) {
    if (event.last_born < from || event.began() > to || from >= to) continue;
    const auto& keyframes = event.keyframes;
    const auto first = std::ranges::lower_bound(keyframes, from, {}, &Event::Keyframe::born);
    const auto beyond = std::ranges::upper_bound(keyframes, to, {}, &Event::Keyframe::born);
    if (!range) {
      const bool is_before = first == keyframes.begin();
      const Place begin = is_before ? first->at : first[-1].at;
      range = {.begin = begin, .asked = {.edge = is_before ? event.edge : begin.clip}};
      if (!by_time_alone || !is_before) range->asked.first_slot = event.first_slot;
    }
    range->end = beyond == keyframes.end() ? event.end : beyond->at;
    range->asked.far_edge = range->end.clip;
    range->asked.last_slot = event.last_slot;
    if (beyond != keyframes.end() || !by_time_alone || (to <= event.last_born && event.ended())) continue;
    range->asked.far_edge = &event == &events.back() ? SIZE_MAX : (&event)[1].keyframes.front().at.clip;
    range->asked.last_slot = SIZE_MAX;
  }
  if (range) return *range;
  return fail("nothing was recorded in that time; the recording runs from {} to {}",
              to_local_time(events.front().began()), to_local_time(events.back().last_born));
}

}  // namespace

bool Excerpt::is_by_clock() const { return event.empty() && !parse_offset(from) && !parse_offset(to); }

Result<ClipRange> Excerpt::find_in(Events all, const EditList& list) const {
  if (event.empty() && from.empty() && to.empty())
    return ClipRange{.end = {list.clips.size(), list.fills.size()}, .is_open_ended = true};
  return choose(all, event).and_then([&](Events events) -> Result<ClipRange> {
    const auto begin = parse_time(from, events, EventTime::min());
    const auto end = parse_time(to, events, EventTime::max());
    if (!begin || !end) return fail("{}", !begin ? begin.error() : end.error());
    return between(events, *begin, *end, event.empty()).map([&](ClipRange range) {
      const Event& chosen = events.front();
      if (!event.empty()) range.began = chosen.began();
      range.is_only_kept = !event.empty() && !chosen.published();
      range.is_open_ended = to.empty() && range.end.fill == list.fills.size();
      if (parse_offset(from) || parse_offset(to))
        range.opening = {chosen.edge, chosen.keyframes.front().at.clip, chosen.first_slot, chosen.last_slot};
      if (event == "last") range.later = {.edge = chosen.end.clip, .first_slot = chosen.first_slot};
      return range;
    });
  });
}

std::string to_local_time(EventTime time) {
  return fmt::format("{:%F %T}", fmt::localtime(time.time_since_epoch() / 1s));
}

std::string to_offset(Duration span) {
  return fmt::format("{}:{:02}:{:02}", span / 1h, span / 1min % 60, span / 1s % 60);
}

}  // namespace mixcast
