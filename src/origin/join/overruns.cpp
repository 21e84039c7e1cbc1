#include "origin/join/overruns.h"

#include <algorithm>
#include <map>

namespace mixcast::joiner {
namespace {

// A shorter overlap proves no other encoder, and a shorter pause no gap.
constexpr Duration kDoubt = 1s;

EventTime birth_of(const Moment& moment) { return EventTime{moment.born()}; }

bool is_in_an_event(const Moment& moment, const Borders& borders) {
  return std::ranges::any_of(moment.versions, [&](const Version& each) {
    return each.published() && !borders.overruns(each.piece().clip);
  });
}

// A scene's last moment that is known to be in its event, and its very last.
struct Reach {
  EventTime own;
  EventTime last;
};

}  // namespace

std::vector<Guess> remove_overruns(std::vector<const Moment*>& moments, const Borders& borders) {
  if (borders.ends.empty()) return {};
  // Events are told apart by the End that follows.
  const auto event_at = [&](EventTime time) {
    const auto end = borders.ends.lower_bound(time);
    return end != borders.ends.end() ? *end : EventTime::max();
  };
  std::map<std::size_t, Reach> scenes;
  std::set<EventTime> published;
  for (const Moment* moment : moments) {
    Reach& reach = scenes.try_emplace(moment->scene(), Reach{birth_of(*moment)}).first->second;
    reach.last = birth_of(*moment);
    if (is_in_an_event(*moment, borders)) published.insert(reach.own = reach.last);
  }

  std::set<std::pair<std::size_t, EventTime>> intrusions;
  for (const auto& [scene, reach] : scenes) {
    for (auto born = published.upper_bound(event_at(reach.own));
         born != published.end() && *born < reach.last - kDoubt;
         born = published.upper_bound(event_at(*born)))
      intrusions.emplace(scene, event_at(*born));
  }
  std::set<EventTime> removed;
  std::erase_if(moments, [&](const Moment* moment) {
    const bool intrudes = intrusions.contains({moment->scene(), event_at(birth_of(*moment))});
    if (intrudes) removed.insert(birth_of(*moment));
    return intrudes;
  });

  std::vector<Guess> gaps;
  for (std::size_t at = 1; at < moments.size(); ++at) {
    const Guess gap{birth_of(*moments[at - 1]), birth_of(*moments[at])};
    const auto inside = removed.upper_bound(gap.from);
    if (gap.to - gap.from > kDoubt && inside != removed.end() && *inside < gap.to &&
        event_at(gap.from) == event_at(gap.to))
      gaps.push_back(gap);
  }
  return gaps;
}

}  // namespace mixcast::joiner
